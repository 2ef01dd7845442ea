package multiraft

import (
	"path"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// selectFormatVersion returns 2 in the subtests of the tests below, and otherwise the latest version.
func selectFormatVersion(t *testing.T) uint32 {
	if strings.Contains(t.Name(), "InFormatVersion2/") {
		return wire.FormatVersion2
	}
	return wire.LatestFormatVersion
}

func runSubtests(t *testing.T, tests ...func(*testing.T)) {
	for _, test := range tests {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}

// A cluster uses format version 2 until its upgrade is complete. A rebuild then removes the replica and adds a new one.
func TestSimulationInFormatVersion2(t *testing.T) {
	runSubtests(t,
		TestSimulationWithBatching, TestSimulationWithHalfDeadNodes, TestSimulationWithReplacedStates, TestSimulationWithSlowReplay, TestSimulation,
		TestSimulationWithCleanStops,
	)
}

func TestScenariosInFormatVersion2(t *testing.T) {
	runSubtests(t,
		TestDeferredBacklogDelaysOnlyTheLaggingReplica,
		TestProposalConfirmsTheReadsBeforeIt, TestReplacedProposalConfirmsNoRead, TestFollowerAppliesDeferredEntriesForAReadOrInTime,
		TestBlockedFollowersLeaveWorkersToTheLeaders, TestAppendsReplaceRaftHeartbeatsUntilTheyStop,
		TestFollowersLearnTheCommitOfAnAwaitedEntryAtOnce,
		TestFailoverGap, TestSimultaneousCampaignsDoNotSplitVote, TestLeaderIsElectedSoonAfterLongPartition,
		TestSlowFsyncOnAllNodesDoesNotDelayElectionAfterPartition, TestFollowerWithSlowDiskCampaignsLast,
		TestRestartElectsWithoutWaitingOrDisturbingLeader, TestSimultaneousCampaignsElectThePreferredNode, TestRecoveryTermDoesNotDelayElection,
		TestSlowDisksCauseNoElection, TestPauseOfAllNodesCausesNoElection, TestLeadershipReturnsToPreferredNode,
		TestCandidateDoesNotLeadBeforeItsTermIsDurable, TestIsolatedReplicasStopConfirmingAndReading, TestSoleVoterReadsWaitForItsFirstEntry,
		TestHalfDeadNodeLosesItsLeadersUntilItRecovers, TestUniformlySlowClusterMovesNothing, TestNodeWithBlockedWorkersStaysUnhealthy,
		TestLeaderWithAStalledDiskYieldsBeforeTheVerdict, TestOneLongPauseIsNoVerdict, TestStallingLeaderYieldsLongBeforeTheVerdict,
		TestOneShortPauseMovesNoLeader, TestNoisyOverloadMovesNoLeader,
		TestBatchWindowFollowsLoad, TestQuietFollowerLearnsCommitAtOnce, TestWakeAfterCallsMachineOnce, TestUnappliedProposalsAreBounded,
		TestAcknowledgementWaitsForMajorityFsync,
		TestMoveToDisjointNodesKeepsWrites, TestReplicaRemovedWhileDownIsDeleted, TestDamagedVoterBehindLogStillFormsQuorum,
		TestDamagedSoleVoterKeepsItsData, TestMachineOutsideLogIsRebuilt, TestCrashBetweenRestoreAndLogRecord, TestScenarioCrashMidApply,
		TestAbsentFollowerCatchesUpFromLog, TestLogStaysBounded, TestScenarioEndlessRebuild, TestRetainedEntriesDoNotFillTheDisk,
		TestSnapshotsInFlightAreBounded, TestLeaderWithOldPlacementDoesNotUndoMove,
		TestRecoveryStep1FlagSurvivesSecondRestart, TestRecoveryStep2AsksVotersOfNewerConfigurations, TestRecoveryStep3ForcesNewTerm,
		TestRecoveryStep4RefusesVotesForShorterLogs, TestScenarioWipedFollower, TestScenarioPowerLossAndDamage,
		TestWipedPeerCannotVouchUntilDiskIsConfirmed, TestRecoveryEndsWhenDeadVoterIsRemoved, TestRequiredEntryIsLoweredWhenItsHolderLosesIt,
		TestSoleVoterRecoversAlone, TestFormerSoleVoterFindsItsGrownGroup, TestRollbackThatMarkerMissesStartsRecovery,
		TestRepeatedBootstrapOnOldDiskIsUnproven, TestFormerSoleVoterDoesNotForkItsGroup, TestSoleVoterOfReplicatedClusterWaitsForConfirmation,
		TestLeadershipAvoidsIncompleteHistory, TestReplicaIsKeptWhileNoOtherHasAllHistory, TestReplaceStateEndsDamageWithoutARebuild,
		TestMoveKeepsTheOldReplicaUntilTheNewHasAllHistory,
		TestLeadersReplayBeforeFollowers, TestReplicaVotesAndStoresEntriesBeforeItsMachineOpens,
		TestMachineAheadOfLogIsRebuiltEvenIfTheLogGrowsBeforeItOpens, TestReplayingLeaderYieldsToACurrentFollower,
		TestLogHoldsTheRetentionPeriodOfWrites, TestLogRequestsNoFurtherFlushWhileOneIsPending,
		TestCleanRebootBesideADeadNodeContinues, TestRestoredDiskOfACleanStopIsNotConfirmed, TestStartWaitsForAWitnessEvenWithAMarker,
		TestConfirmedStartWithoutWitnessDoesNotVouchForARestoredDisk, TestStartContinuesWithoutALostWitnessAfterTheExpiry,
		TestAnyMajorityStartsAfterTheClusterHasStopped,
	)
}
