package client

import (
	"fmt"
	"testing"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestFirstContactThatReachesOnlyAnotherClusterWritesNothing(t *testing.T) {
	t.Parallel()
	own, foreign := startFakeCluster(t, 1), startFakeCluster(t, 1)
	for _, node := range own.nodes {
		node.server.Stop()
	}
	_, _ = newEndpointClient(t, append(own.getAddresses(), foreign.nodes[0].address)...).Put(t.Context(), testKey, []byte("value"))
	var violation error
	if values := foreign.getAppliedValues(); len(values) > 0 {
		violation = fmt.Errorf("the other cluster applied %d writes", len(values))
	}
	knownbug.ExpectFailure(t, "field-5", violation)
}
