package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestStateSavedByEarlierReleaseIsFetchedAgain(t *testing.T) {
	for name, isVoter := range map[string]bool{"voter": true, "non_voter": false} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 4, newSmallConfig())
				leader := c.getMetadataLeader()
				require.NoError(t, leader.agent.leader.Load().mutate(t.Context(), func(d *draft) error {
					d.Holds, d.isChanged = &peerpb.HoldSet{Version: d.Version, Records: []*peerpb.HoldRecord{{Name: "billing", LimitMs: 1 << 40}}}, true
					return nil
				}))
				c.waitUntilSettled()
				node := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool {
					return n != leader && isHostedOn(leader.agent.getState().Metadata, n.getID()) == isVoter
				})]
				node.stop()
				// A program of format version 1 drops these fields, and keeps the state's version.
				membership, err := node.agent.directory.readMembership()
				require.NoError(t, err)
				membership.State.Holds, membership.State.FormatVersion, membership.State.NextFormatVersion = nil, 0, 0
				require.NoError(t, node.agent.directory.writeFiles(wire.FormatVersion1, membership, membershipFileNames...))

				node.start().waitUntilRunning()
				c.waitUntil("the retention is confirmed", func() bool { return !node.agent.GetRetention().ConfirmedAt.IsZero() })
				require.NotZero(t, node.agent.GetRetention().Holds.Version)
				time.Sleep(heartbeatInterval)
				require.EqualValues(t, wire.LatestFormatVersion, node.agent.storedFormatVersion.Load())
			})
		})
	}
}
