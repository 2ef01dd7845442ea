package cli_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func TestAdminCommandIgnoresAForeignEndpoint(t *testing.T) {
	s := newShell(t)
	endpoints := append(s.withEmptyCluster(1).cluster.Endpoints()[:1:1], s.cluster.Endpoints()...)
	expected := s.runJSON("status")["cluster_id"]
	require.NotEmpty(t, expected)
	require.Equal(t, expected, s.runJSON("status", "--endpoints", strings.Join(endpoints, ","))["cluster_id"])
	s.expectError(exitUnavailable, "different clusters", "status", "--endpoints", strings.Join(endpoints[:2], ","))
}

func TestCommandsUseOnlyTheClusterOfAMajorityOrOfTheClusterID(t *testing.T) {
	s := shell{T: t, directory: t.TempDir()}
	own, foreign := s.withEmptyCluster(1), s.withEmptyCluster(1)
	ownID, foreignEndpoint := own.runJSON("status")["cluster_id"].(string), foreign.cluster.Endpoints()[0]
	for _, command := range [][]string{{"put", "parcel", "1"}, {"cluster", "set", "--retention=48h"}} {
		runWith := func(flags ...string) []string { return slices.Concat(command, flags, []string{"--timeout=1s"}) }
		own.expectError(exitUnavailable, "only 1 of the 3 addresses", runWith("--endpoints", "127.0.0.1:1,127.0.0.1:2,"+foreignEndpoint)...)
		own.expectError(exitUnavailable, "belongs to another cluster", runWith("--endpoints", foreignEndpoint, "--cluster-id", ownID)...)
		own.expectError(exitUsage, "32 hexadecimal digits", runWith("--cluster-id", ownID[1:])...)
		own.runCommand(slices.Concat(command, []string{"--endpoints", foreignEndpoint + ",127.0.0.1:1," + own.cluster.Endpoints()[0], "--cluster-id", ownID})...)
	}
	own.runCommand("get", "parcel")
	require.Contains(t, own.runCommand("status"), "retention 48h")
	foreign.expectError(exitNotFound, "", "get", "parcel")
	require.NotContains(t, foreign.runCommand("status"), "retention 48h")
}

func TestHTTPRequestCanNameItsCluster(t *testing.T) {
	s := shell{T: t, directory: t.TempDir()}.withEmptyCluster(1)
	ownID := s.runJSON("status")["cluster_id"].(string)
	putWith := func(clusterID, authorization string) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+s.cluster.Nodes()[0].HTTPAddress+"/v1/kv/parcel", strings.NewReader("1"))
		require.NoError(t, err)
		request.Header.Set("rootdiff-cluster", clusterID)
		request.Header.Set("Authorization", authorization)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusServiceUnavailable, putWith(strings.Repeat("1", 32), ""))
	require.Equal(t, http.StatusServiceUnavailable, putWith(strings.Repeat("1", 32), "Bearer unknown"))
	require.Equal(t, http.StatusBadRequest, putWith("production", ""))
	require.Equal(t, http.StatusUnauthorized, putWith(ownID, "Bearer unknown"))
	s.expectError(exitNotFound, "", "get", "parcel")
	require.Equal(t, http.StatusOK, putWith(strings.ToUpper(ownID), ""))
}

func TestHostNameOfADeadMemberCountsForItsCluster(t *testing.T) {
	s := shell{T: t, directory: t.TempDir()}.withCluster(clustertest.Start(t, localcluster.Config{NodeCount: 3, ShardCount: 1}))
	endpoints := strings.ReplaceAll(strings.Join(s.cluster.Endpoints()[:2], ","), "127.0.0.1", "localhost")
	s.cluster.Kill(1)
	s.runCommand("put", "parcel", "1", "--endpoints", endpoints)
	s.runCommand("node", "list", "--endpoints", endpoints)
	s.expectError(exitUnavailable, "only 1 of the 2 addresses", "get", "parcel", "--timeout=1s", "--endpoints", s.cluster.Endpoints()[0]+",localhost:1")
}
