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
	for _, step := range []struct {
		description                    string
		reports                        nodeReports
		expectedRequired, expectedUsed uint32
	}{
		{"one node is not upgraded", nodeReports{1: upgraded, 2: upgraded, 3: released}, 1, 1},
		{"one node is down", nodeReports{1: upgraded, 2: upgraded}, 1, 1},
		{"all are upgraded", nodeReports{1: upgraded, 2: upgraded, 3: upgraded}, 3, 1},
		{"one has not stored the version", nodeReports{1: stored, 2: stored, 3: upgraded}, 3, 1},
		{"that one was rolled back", nodeReports{1: stored, 2: stored, 3: released}, 3, 1},
		{"all have stored it", nodeReports{1: stored, 2: stored, 3: stored}, 3, 3},
		{"an old report arrives", nodeReports{1: stored, 2: stored, 3: released}, 3, 3},
	} {
		d.advanceFormatVersion(step.reports)
		received := mergeDelta(nil, computeDelta(d.ClusterState, 0))
		require.Equal(t, step.expectedRequired, getRequiredFormatVersion(received), step.description)
		require.Equal(t, step.expectedUsed, buildTopology(received).FormatVersion, step.description)
	}
}
