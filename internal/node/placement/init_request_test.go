package placement

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestInitRefusesLongRequestID(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		_, err := c.nodes[0].getAdmin().Init(c.newContext(testTimeout), &rootdiffv1.InitRequest{Config: newSmallConfig(), NodeCount: 3, RequestId: strings.Repeat("r", 1<<20)})
		require.ErrorIs(t, err, apierror.TooLarge)
	})
}
