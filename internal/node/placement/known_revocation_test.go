package placement

import (
	"errors"
	"fmt"
	"testing"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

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
