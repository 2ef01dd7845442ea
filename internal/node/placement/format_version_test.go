package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestFormatVersionRisesOnlyAfterEveryMemberHasStoredIt(t *testing.T) {
	released := &peerpb.NodeReport{}
	upgraded := &peerpb.NodeReport{SupportedFormatVersion: wire.LatestFormatVersion, StoredFormatVersion: wire.FormatVersion1}
	stored := &peerpb.NodeReport{SupportedFormatVersion: wire.LatestFormatVersion, StoredFormatVersion: wire.LatestFormatVersion}
	d := newDraft(newTestState(4, 4))
	d.editNode(4).State = nodeRemoved
	requireFormatSteps(t, d, []formatStep{
		{"one node is not upgraded", nodeReports{1: upgraded, 2: upgraded, 3: released}, 1, 1},
		{"one node is down", nodeReports{1: upgraded, 2: upgraded}, 1, 1},
		{"all are upgraded", nodeReports{1: upgraded, 2: upgraded, 3: upgraded}, 3, 1},
		{"one has not stored the version", nodeReports{1: stored, 2: stored, 3: upgraded}, 3, 1},
		{"that one was rolled back", nodeReports{1: stored, 2: stored, 3: released}, 3, 1},
		{"all have stored it", nodeReports{1: stored, 2: stored, 3: stored}, 3, 3},
		{"an old report arrives", nodeReports{1: stored, 2: stored, 3: released}, 3, 3},
	})
}

func TestNodeOfFormatVersion2DelaysTheRiseToVersion3(t *testing.T) {
	released := &peerpb.NodeReport{SupportedFormatVersion: wire.FormatVersion2, StoredFormatVersion: wire.FormatVersion2}
	upgraded := &peerpb.NodeReport{SupportedFormatVersion: wire.FormatVersion3, StoredFormatVersion: wire.FormatVersion2}
	stored := &peerpb.NodeReport{SupportedFormatVersion: wire.FormatVersion3, StoredFormatVersion: wire.FormatVersion3}
	for _, initialNextVersion := range []uint32{0, wire.FormatVersion2} {
		d := newDraft(newTestState(4, 4))
		d.editNode(4).State = nodeRemoved
		d.FormatVersion, d.NextFormatVersion = wire.FormatVersion2, initialNextVersion
		requireFormatSteps(t, d, []formatStep{
			{"one node is not upgraded", nodeReports{1: upgraded, 2: upgraded, 3: released}, 2, 2},
			{"one node is down", nodeReports{1: upgraded, 2: upgraded}, 2, 2},
			{"all are upgraded", nodeReports{1: upgraded, 2: upgraded, 3: upgraded}, 3, 2},
			{"one has stored only version 2", nodeReports{1: stored, 2: stored, 3: upgraded}, 3, 2},
			{"that one was rolled back", nodeReports{1: stored, 2: stored, 3: released}, 3, 2},
			{"all have stored it", nodeReports{1: stored, 2: stored, 3: stored}, 3, 3},
			{"an old report arrives", nodeReports{1: stored, 2: stored, 3: released}, 3, 3},
		})
	}
	require.Error(t, checkFormatSupport("node3", wire.FormatVersion2, wire.FormatVersion3))
}

func TestUnfinishedRiseToVersion2ContinuesToVersion3(t *testing.T) {
	version2 := &peerpb.NodeReport{SupportedFormatVersion: wire.FormatVersion2, StoredFormatVersion: wire.FormatVersion2}
	upgraded := &peerpb.NodeReport{SupportedFormatVersion: wire.FormatVersion3, StoredFormatVersion: wire.FormatVersion2}
	stored := &peerpb.NodeReport{SupportedFormatVersion: wire.FormatVersion3, StoredFormatVersion: wire.FormatVersion3}
	d := newDraft(newTestState(4, 4))
	d.editNode(4).State, d.NextFormatVersion = nodeRemoved, wire.FormatVersion2
	requireFormatSteps(t, d, []formatStep{
		{"one node is not upgraded", nodeReports{1: upgraded, 2: upgraded, 3: version2}, 2, 1},
		{"all are upgraded", nodeReports{1: upgraded, 2: upgraded, 3: upgraded}, 3, 1},
		{"none has stored version 3", nodeReports{1: upgraded, 2: upgraded, 3: upgraded}, 3, 1},
		{"all have stored it", nodeReports{1: stored, 2: stored, 3: stored}, 3, 3},
	})
}

type formatStep struct {
	description                    string
	reports                        nodeReports
	expectedRequired, expectedUsed uint32
}

func requireFormatSteps(t *testing.T, d *draft, steps []formatStep) {
	for _, step := range steps {
		d.advanceFormatVersion(step.reports)
		received := mergeDelta(nil, computeDelta(d.ClusterState, 0))
		require.Equal(t, step.expectedRequired, getRequiredFormatVersion(received), step.description)
		require.Equal(t, step.expectedUsed, buildTopology(received).FormatVersion, step.description)
	}
}
