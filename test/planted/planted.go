// Package planted builds node binaries for "rootdiff check --binary": with hooks for power loss and
// clock jumps, and optionally with a bug that the check must find. The hooks are an overlay and
// the bugs are failpoints, so a release contains neither.
package planted

import (
	_ "embed"
	"slices"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/testing/overlay"
)

//go:embed testdata/fault_hooks.go
var faultHooksSource string

// hookPatches add the fault hooks. Those offset the wall clock of the process, and leave its monotonic clock alone.
var hookPatches = []overlay.Patch{
	{Path: "cmd/rootdiff/fault_hooks.go", New: faultHooksSource},
	{Path: "$GOROOT/src/time/time.go", Old: "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n",
		New: "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n\tsec += WallOffsetSeconds.Load()\n"},
	{Path: "$GOROOT/src/time/time.go", Old: "import (\n", New: "import (\n\t\"sync/atomic\"\n"},
	{Path: "$GOROOT/src/time/time.go", Old: "\nfunc unixTime(", New: "\nvar WallOffsetSeconds atomic.Int64\n\nfunc unixTime("},
}

// LargeCluster makes four nodes and their clients behave as a hundred do: two relays collect shards for each other,
// and clients close idle streams and connections. The patched binary
// must also run the check, since that holds the clients.
var LargeCluster = []overlay.Patch{
	{Path: "internal/node/placement/planner/roles.go", Old: "minimumRelayCount   = 8", New: "minimumRelayCount = 2"},
	{Path: "internal/protocol/rpc/pool_sweep.go", Old: "keptConnectionCount = 16", New: "keptConnectionCount = 1"},
	{Path: "client/node.go", Old: "keptStreamCount        = 16", New: "keptStreamCount = 0"},
	{Path: "client/node.go", Old: "idleStreamTicks        = 30", New: "idleStreamTicks = 2"},
	{Path: "client/node.go", Old: "idlePrimaryStreamTicks = 600", New: "idlePrimaryStreamTicks = 2"},
}

// Build writes a rootdiff binary with the fault hooks, failpoints and patches to outputPath, which is absolute.
func Build(outputPath string, failpoints []string, patches ...overlay.Patch) error {
	return overlay.RunGo(slices.Concat(patches, hookPatches), "build", "-tags", "failpoints,invariants",
		"-ldflags", "-X github.com/fourwinds-freight/rootdiff/internal/base/failpoint.names="+strings.Join(failpoints, ","), "-o", outputPath, "./cmd/rootdiff")
}
