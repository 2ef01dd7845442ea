// Package layering tests the direction of the imports between this module's packages.
package layering

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/fourwinds-freight/rootdiff/"

// sharedPackages may be linked into a consumer. They import only each other.
var sharedPackages = []string{
	"api/rootdiff/v1", "client", "mirror", "tree",
	"internal/protocol/apierror", "internal/base/batchhash", "internal/base/prefetch", "internal/base/symbolcode", "internal/protocol/keyspace", "internal/protocol/rpc", "internal/security/trust", "internal/base/wait",
	"internal/base/byteprefix", "internal/base/failpoint", "internal/base/invariants", "internal/protocol/wire", "internal/protocol/frame", "internal/base/recycle",
	"internal/base/arena",
}

// nodeLayers lists the packages of a node from the top. Each imports only lower layers and sharedPackages.
var nodeLayers = [][]string{
	{"internal/node/server"},
	{"internal/node/gateway", "internal/node/expiry", "internal/consumer/push", "internal/node/raftobserver"},
	{"internal/node/placement", "internal/consumer/catchup", "internal/consumer/doorbell", "internal/node/traffic"},
	{"internal/consumer/registry"},
	{"internal/consumer/group"},
	{"internal/consumer/metadata"},
	{"internal/replication/shard"},
	{"internal/replication/historysync", "internal/replication/multiraft", "internal/replication/operation"},
	{"internal/storage/raftlog", "internal/storage/idempotency", "internal/storage/history", "internal/replication/transport", "internal/security/auth"},
	{"internal/replication/multiraft/transfer"},
	{"internal/storage/segment", "internal/replication/multiraft/recovery", "internal/replication/multiraft/membership", "internal/replication/multiraft/observer"},
	{"internal/replication/multiraft/election"},
	{"internal/replication/multiraft/timing"},
	{"internal/security/certificate", "internal/node/goheap", "internal/protocol/jsonform", "internal/protocol/peerpb", "internal/node/placement/planner", "internal/node/admission", "internal/node/quota", "internal/node/health"},
	{"internal/protocol/bulkencode", "internal/protocol/deadline", "internal/base/directio", "internal/base/diskerror", "internal/base/atomicfile", "internal/base/fsync"},
}

// listDependencies returns the transitive dependencies of a package, with "." as the path of this module.
func listDependencies(t *testing.T, path string) []string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{join .Deps " "}}`, modulePrefix+path).Output()
	require.NoError(t, err, path)
	return strings.Fields(strings.ReplaceAll(string(output), modulePrefix, "./"))
}

func assertOnlyImports(t *testing.T, path string, allowed []string) {
	for _, dependency := range listDependencies(t, path) {
		if relativePath, isInModule := strings.CutPrefix(dependency, "./"); isInModule {
			assert.Contains(t, allowed, relativePath, "%s depends on %s", path, relativePath)
		}
	}
}

func TestNodePackagesImportOnlyLowerLayers(t *testing.T) {
	for index, layer := range nodeLayers {
		for _, path := range layer {
			assertOnlyImports(t, path, slices.Concat(slices.Concat(nodeLayers[index+1:]...), sharedPackages))
		}
	}
}

func TestClientHasNoServerDependency(t *testing.T) {
	libraryPrefixes := []string{"google.golang.org/", "golang.org/x/", "github.com/cespare/xxhash/", "github.com/planetscale/vtprotobuf/",
		// MinLZ and its dependencies.
		"github.com/minio/minlz", "github.com/klauspost/", "github.com/zeebo/xxh3"}
	for _, path := range sharedPackages {
		assertOnlyImports(t, path, sharedPackages)
		for _, dependency := range listDependencies(t, path) {
			// The first element of a path in the standard library has no dot.
			if host, _, _ := strings.Cut(dependency, "/"); host != "." && strings.Contains(host, ".") {
				assert.True(t, slices.ContainsFunc(libraryPrefixes, func(prefix string) bool { return strings.HasPrefix(dependency, prefix) }),
					"%s depends on the library %s", path, dependency)
			}
		}
	}
}

func TestTreeIsIndependent(t *testing.T) {
	assertOnlyImports(t, "tree", []string{"internal/base/arena", "internal/base/batchhash", "internal/base/prefetch", "internal/base/byteprefix", "internal/base/invariants"})
	assert.NotContains(t, listDependencies(t, "tree"), "net")
}

func TestRaftDependsOnNoPolicyOfTheNode(t *testing.T) {
	for _, dependency := range listDependencies(t, "internal/replication/multiraft") {
		assert.NotContains(t, dependency, "./internal/node/")
	}
}

func TestElectionsHaveNoIO(t *testing.T) {
	assertOnlyImports(t, "internal/replication/multiraft/election", []string{"internal/base/invariants", "internal/replication/multiraft/timing"})
}

func TestLeadershipTransfersHaveNoIO(t *testing.T) {
	assertOnlyImports(t, "internal/replication/multiraft/transfer",
		[]string{"internal/base/invariants", "internal/replication/multiraft/timing", "internal/replication/multiraft/membership"})
}

func TestMembershipHasNoIO(t *testing.T) {
	assertOnlyImports(t, "internal/replication/multiraft/membership", []string{"internal/base/invariants"})
}
