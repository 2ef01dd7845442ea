package placement

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestRevocationWaitsForTheLeaseOfAReplacedProcess(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, node, secret := startTokenCluster(t)
		replaced, nodeID := node.agent, node.getID()
		node.stop() // Its agent keeps its state, like that of a process that is cut off.
		node.fs = vfs.NewCrashableMem()
		node.start().waitUntilRunning()
		c.waitUntilSettled()
		require.Equal(t, nodeID, node.getID())

		status := c.revokeReader()
		var violation error
		if _, found := replaced.LookupToken(secret); found && replaced.CheckTokenLease() == nil && status.IsCertain {
			violation = fmt.Errorf("the revocation is certain, but the replaced process of node %d has the token and a lease", nodeID)
		}
		knownbug.ExpectFailure(t, "revoke-1", violation)
	})
}

func TestRemovedNodeConfirmsItsRemovalBeforeAPeerEndsIt(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, followers, _ := startClusterWithSpareNodes(t, 4)
		node := followers[0]
		node.stop()
		c.removeNode(&rootdiffv1.RemoveRequest{NodeId: node.getID()})
		_, err := c.getMetadataLeader().agent.answerFetchState(&peerpb.FetchStateRequest{NodeId: node.getID()})
		var violation error
		if status := c.revokeReader(); errors.Is(err, apierror.ConditionFailed) && !status.IsCertain {
			violation = fmt.Errorf("a revocation waits for nodes %v, although FetchState has ended the process: %w", status.UnconfirmedNodeIds, err)
		}
		knownbug.ExpectFailure(t, "revoke-2", violation)
	})
}
