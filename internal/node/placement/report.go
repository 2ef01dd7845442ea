package placement

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/registry"
	"github.com/fourwinds-freight/rootdiff/internal/node/placement/planner"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

const (
	// rateTimeConstant smooths write rates.
	rateTimeConstant = 10 * time.Second
	// The sustained rate is the lowest of the present rate and the last rateSampleCount samples.
	rateSampleInterval = time.Minute
	rateSampleCount    = 5

	maxConcurrentPolls = 128
	pollTimeout        = time.Second
	// commitTimeout is how long a leader may go without confirmed progress before it reports a problem.
	commitTimeout = 3 * time.Second
)

type shardRate struct {
	writeCount uint64
	rate       float64
	peakRate   float64
	samples    [rateSampleCount]float64
}

// rateTracker turns write counts into rates. It runs on each replica, so rates survive a change of
// shard leader or metadata leader.
type rateTracker struct {
	mutex                sync.Mutex // Guards the fields below.
	load                 Load
	updatedAt, sampledAt time.Time
	shards               map[uint32]shardRate
}

// update returns the load and the rates, which the caller must not modify. It calls getLoad at most twice a second.
func (t *rateTracker) update(now time.Time, getLoad func() Load) (Load, map[uint32]shardRate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	interval := now.Sub(t.updatedAt)
	elapsed := interval.Seconds()
	if elapsed < heartbeatInterval.Seconds()/2 {
		return t.load, t.shards
	}
	t.load, t.updatedAt = getLoad(), now
	isSampleDue := now.Sub(t.sampledAt) >= rateSampleInterval
	if isSampleDue {
		t.sampledAt = now
	}
	smoothing := 1 - math.Exp(-elapsed/rateTimeConstant.Seconds())
	shards := make(map[uint32]shardRate, len(t.load.WriteCounts))
	for shard, count := range t.load.WriteCounts {
		rate, found := t.shards[shard]
		if found && count >= rate.writeCount {
			rate.rate += smoothing * (float64(count-rate.writeCount)/elapsed - rate.rate)
		}
		rate.writeCount, rate.peakRate = count, max(rate.rate, planner.DecayPeakRate(rate.peakRate, interval))
		if isSampleDue {
			copy(rate.samples[1:], rate.samples[:])
			rate.samples[0] = rate.rate
		}
		shards[shard] = rate
	}
	t.shards = shards
	return t.load, shards
}

func (r shardRate) getSustainedRate() float64 { return min(r.rate, slices.Min(r.samples[:])) }

// readLoad omits the generations of the replicas that no quorum has recently confirmed. One that replays its log is behind
// the consumers, so its generation would make a lagging group look current.
func (a *Agent) readLoad() Load {
	isConfirmed := map[uint32]bool{}
	for _, group := range a.host.Load().ListGroups() {
		isConfirmed[group.GetID()] = time.Since(group.GetStatus().ConfirmedAt) <= commitTimeout
	}
	load := a.config.GetLoad()
	for shard, contents := range load.Contents {
		if !isConfirmed[shard] {
			contents.Generation = 0
			load.Contents[shard] = contents
		}
	}
	return load
}

// buildReport describes this node. It requires Start.
func (a *Agent) buildReport() *peerpb.NodeReport {
	load, rates := a.rates.update(time.Now(), a.readLoad)
	standbyLag, isStandbyLagUnknown := a.measureStandbyLag()
	report := &peerpb.NodeReport{
		StateVersion: a.hostVersion.Load(), HasBootstrapped: a.isBootstrapped.Load(), SubscriberCount: uint32(load.SubscriberCount),
		FreeDiskBytes: load.FreeDiskBytes, TotalDiskBytes: load.TotalDiskBytes, IsDiskFull: load.IsDiskFull, HealthProblem: load.HealthProblem,
		DiskWaitMs: uint64(load.DiskWait.Milliseconds()), Release: a.config.Release, SupportedFormatVersion: wire.LatestFormatVersion, ExpiryStatuses: load.ExpiryStatuses,
		HasUnsavedTokens: a.getState().Tokens.GetVersion() > a.savedTokensVersion.Load(), DiskProofProblem: a.host.Load().DescribeDiskProofProblem(),
		StandbyLagMs: uint64(standbyLag.Milliseconds()), IsStandbyLagUnknown: isStandbyLagUnknown,
	}
	for _, group := range a.host.Load().ListGroups() {
		status, rate := group.GetStatus(), rates[group.GetID()]
		replica := &peerpb.ReplicaReport{
			Group: group.GetID(), Term: status.Term, IsLeader: status.IsLeader, StalledReason: status.StalledReason,
			WriteRate: float32(rate.rate), SustainedWriteRate: float32(rate.getSustainedRate()), PeakWriteRate: float32(rate.peakRate),
		}
		contents := load.Contents[group.GetID()]
		replica.KeyCount, replica.DiskBytes, replica.HistoryProblem = contents.KeyCount, contents.DiskBytes, status.HistoryProblem
		// A learner never campaigns, so it remembers a leader that has fallen silent.
		replica.IsLeaderless = status.Leader == 0 || status.Leader != a.identity.Load().NodeID && a.host.Load().GetPeerSilence(status.Leader) > livenessTimeout
		if status.IsLeader {
			replica.CommitProblem = describeCommitProblem(status)
			members := group.GetMembers()
			replica.Voters, replica.Learners, replica.CaughtUp = members.Voters, members.Learners, members.CaughtUp
			replica.CaughtUpLearners, replica.OutgoingVoters = members.CaughtUpLearners, members.OutgoingVoters
			replica.Generation = contents.Generation
			replica.SlotVersion, replica.SlotGeneration = a.config.GetSlotVersion(group.GetID())
		}
		report.Replicas = append(report.Replicas, replica)
	}
	report.HeldBytes = registry.MeasureHolds(a.getState().Holds, report.Replicas, a.config.GetHeldBytes)
	return report
}

// describeCommitProblem returns why the group that the replica leads makes no progress, or "".
func describeCommitProblem(status multiraft.Status) string {
	if status.OldestProposalAge > commitTimeout {
		return fmt.Sprintf("an entry has waited for its commit for over %s", commitTimeout)
	}
	if !status.ConfirmedAt.IsZero() && time.Since(status.ConfirmedAt) > commitTimeout {
		return fmt.Sprintf("the leader has not been current for over %s", commitTimeout)
	}
	return ""
}

// findReplica returns nil if report is nil or lists no replica of group.
func findReplica(report *peerpb.NodeReport, group multiraft.GroupID) *peerpb.ReplicaReport {
	for _, replica := range report.GetReplicas() {
		if replica.Group == group {
			return replica
		}
	}
	return nil
}

// listUnreachableNodes returns those of ids that do not answer this node on a new connection.
func (a *Agent) listUnreachableNodes(ctx context.Context, ids []uint32) (unreachableIDs []uint32) {
	addresses := make([]string, len(ids))
	for index, id := range ids {
		addresses[index], _ = a.ResolveAddress(id)
	}
	responses := a.identifyNodes(ctx, addresses, identifyTimeout)
	for index, id := range ids {
		response := responses[addresses[index]]
		if response.GetNodeId() != id || !bytes.Equal(response.GetClusterId(), a.getState().ClusterId) {
			unreachableIDs = append(unreachableIDs, id)
		}
	}
	return unreachableIDs
}

// nodeReports holds the reports of the live nodes, by node ID.
type nodeReports map[uint32]*peerpb.NodeReport

// pollReports asks each of ids that reports lacks for its report, and adds those that answer. Each also
// tries to reach the nodes that probedIDs lists for it.
func (a *Agent) pollReports(ctx context.Context, reports nodeReports, ids []uint32, probedIDs map[uint32][]uint32) {
	ctx, cancel := shortenDeadline(ctx, forwardTimeout)
	defer cancel()
	ids = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(id uint32) bool { return reports[id] != nil })
	polled := make([]*peerpb.NodeReport, len(ids))
	var pollers errgroup.Group
	pollers.SetLimit(maxConcurrentPolls)
	for index, id := range ids {
		pollers.Go(func() error {
			if address, found := a.ResolveAddress(id); found {
				target := &peerpb.NodeTarget{ClusterId: a.getState().ClusterId, NodeId: id, ProbedNodeIds: slices.Compact(slices.Sorted(slices.Values(probedIDs[id])))}
				timeout := pollTimeout
				if len(target.ProbedNodeIds) > 0 {
					timeout += identifyTimeout
				}
				// A node that does not answer is reported as down.
				polled[index], _ = callOnce[peerpb.NodeReport](ctx, a, address, timeout, peerpb.Placement_GetReport_FullMethodName, target)
			}
			return nil
		})
	}
	_ = pollers.Wait()
	for index, report := range polled {
		if report != nil {
			reports[ids[index]] = report
		}
	}
}

// groupObservation is what the replicas of one group reported.
type groupObservation struct {
	// leader is nil if no live node reported leadership.
	leader                        *peerpb.ReplicaReport
	leaderID                      uint32
	leaderStateVersion            uint64
	writeRate, sustainedWriteRate float64
	peakWriteRate                 float64
	stalledReasons                map[uint32]string // By node ID.
	historyProblems               map[uint32]string // By node ID.
	// largest is the replica with the most keys.
	largest *peerpb.ReplicaReport
	// servingIDs lists the nodes that reported a replica that serves and knows a leader.
	servingIDs []uint32
}

// isCurrent reports whether both the leader and the node itself describe the node's replica as a current voter.
// The leader's view alone outlasts the node's process.
func (o groupObservation) isCurrent(id uint32) bool {
	return slices.Contains(o.leader.GetCaughtUp(), id) && slices.Contains(o.servingIDs, id)
}

// countVoters returns the size of the smaller set of a joint configuration, since a quorum needs a majority of that too.
func (o groupObservation) countVoters() int {
	if count := len(o.leader.GetOutgoingVoters()); count > 0 {
		return min(count, len(o.leader.Voters))
	}
	return len(o.leader.GetVoters())
}

func indexReports(reports nodeReports) map[multiraft.GroupID]groupObservation {
	observations := map[multiraft.GroupID]groupObservation{}
	for id, report := range reports {
		for _, replica := range report.Replicas {
			observed := observations[replica.Group]
			if replica.IsLeader && replica.Term > observed.leader.GetTerm() {
				observed.leader, observed.leaderID, observed.leaderStateVersion = replica, id, report.StateVersion
			}
			if cmp.Or(cmp.Compare(replica.KeyCount, observed.largest.GetKeyCount()), cmp.Compare(replica.DiskBytes, observed.largest.GetDiskBytes())) > 0 {
				observed.largest = replica
			}
			// A new replica has not seen the earlier writes, so the highest rate is the right one.
			observed.writeRate = max(observed.writeRate, float64(replica.WriteRate))
			observed.sustainedWriteRate = max(observed.sustainedWriteRate, float64(replica.SustainedWriteRate))
			observed.peakWriteRate = max(observed.peakWriteRate, float64(replica.PeakWriteRate))
			if replica.StalledReason != "" {
				if observed.stalledReasons == nil {
					observed.stalledReasons = map[uint32]string{}
				}
				observed.stalledReasons[id] = replica.StalledReason
			} else if !replica.IsLeaderless {
				observed.servingIDs = append(observed.servingIDs, id)
			}
			if replica.HistoryProblem != "" {
				if observed.historyProblems == nil {
					observed.historyProblems = map[uint32]string{}
				}
				observed.historyProblems[id] = replica.HistoryProblem
			}
			observations[replica.Group] = observed
		}
	}
	return observations
}

func nameGroup(group multiraft.GroupID) string {
	if group == multiraft.MetadataGroup {
		return "the metadata group"
	}
	return fmt.Sprintf("shard %d", group)
}
