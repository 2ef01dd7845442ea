package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdminCommandIgnoresAForeignEndpoint(t *testing.T) {
	s := newShell(t)
	endpoints := append(s.withEmptyCluster(1).cluster.Endpoints()[:1:1], s.cluster.Endpoints()...)
	expected := s.runJSON("status")["cluster_id"]
	require.NotEmpty(t, expected)
	require.Equal(t, expected, s.runJSON("status", "--endpoints", strings.Join(endpoints, ","))["cluster_id"])
	s.expectError(exitUsage, "different clusters", "status", "--endpoints", strings.Join(endpoints[:2], ","))
}
