// Package planted builds node binaries for "rootdiff check --binary": with hooks for power loss and
// clock jumps, and optionally with a bug that the check must find. It changes the source through
// "go build -overlay", so the product contains neither the hooks nor the bugs.
package planted

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// Patch replaces the only occurrence of Old in a file. Path is relative to the module's root.
type Patch struct{ Path, Old, New string }

// hookPatches offset the wall clock of the process, and leave its monotonic clock alone.
var hookPatches = []Patch{
	{"$GOROOT/src/time/time.go", "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n",
		"func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n\tsec += WallOffsetSeconds.Load()\n"},
	{"$GOROOT/src/time/time.go", "import (\n", "import (\n\t\"sync/atomic\"\n"},
	{"$GOROOT/src/time/time.go", "\nfunc unixTime(", "\nvar WallOffsetSeconds atomic.Int64\n\nfunc unixTime("},
}

// SmallLimits lowers thresholds that affect only cost. A short run then passes through many flushes,
// checkpoints, evictions, tree diffs, compactions, log truncations, snapshots and replay steps, which otherwise
// need gigabytes of writes.
var SmallLimits = []Patch{
	{"internal/storage/history/policy.go", "// interval accumulates", `func init() {
	p := &defaultPolicy
	p.maxMemtableRoots, p.maxIntervalSegments, p.checkpointRatio = 24, 4, 1000
	p.durableMemtableLifetime, p.compactedFileBytes, p.compactionWindowBytes = 100*time.Millisecond, 1<<20, 8<<20
	p.checkpointStepBytes = 8 << 10
}

// interval accumulates`},
	// Each start of a node draws a tree budget from 16 KiB, where even internal nodes are evicted, to 2 MiB, where the trees fit.
	{"internal/storage/history/environment.go", "\tconfig.UnflushedBytes = ", "\tconfig.TreeBytes = 16 << 10 << (config.JitterSeed % 8)\n\tconfig.UnflushedBytes = "},
	{"internal/storage/history/eviction.go", "maxUnreportedTreeBytes = 256 << 10", "maxUnreportedTreeBytes = 8 << 10"},
	{"internal/storage/history/get.go", "minNodesPerGoroutine = 24", "minNodesPerGoroutine = 2"},
	{"internal/storage/history/replay.go", "replayBatchBytes = 4 << 20", "replayBatchBytes = 64 << 10"},
	{"internal/storage/history/replay.go", "replayLookupCount = 2048", "replayLookupCount = 16"},
	{"internal/storage/history/replay.go", ">= s.environment.policy.maxMemtableBytes", ">= 16<<10"},
	{"internal/storage/raftlog/window.go", "windowBytes = 1 << 20", "windowBytes = 4 << 10"},
	{"internal/storage/raftlog/config.go", "(config.CacheBytes, 32<<20)", "(config.CacheBytes, 256<<10)"},
	{"internal/storage/raftlog/config.go", "(config.MaxFileBytes, 64<<20)", "(config.MaxFileBytes, 512<<10)"},
	{"internal/storage/raftlog/config.go", "(config.RetentionBytes, 512<<20)", "(config.RetentionBytes, 2<<20)"},
	{"internal/replication/multiraft/host.go", "(config.MaxLogBytes, defaultMaxLogBytes)", "(config.MaxLogBytes, 3<<20)"},
	{"internal/replication/multiraft/replay.go", "replayStepEntryCount = 128", "replayStepEntryCount = 3"},
	{"internal/replication/multiraft/replay.go", "maxBackgroundReplaySteps = 10, 5", "maxBackgroundReplaySteps = 2, 1"},
}

// LargeCluster makes four nodes and their clients behave as a hundred do: relays collect shards for each other,
// and clients close idle streams and connections. The patched binary
// must also run the check, since that holds the clients.
var LargeCluster = []Patch{
	{"internal/protocol/wire/relay.go", "LargeClusterNodeCount = 100", "LargeClusterNodeCount = 4"},
	{"internal/protocol/rpc/pool_sweep.go", "keptConnectionCount = 16", "keptConnectionCount = 1"},
	{"client/node.go", "keptStreamCount        = 16", "keptStreamCount = 0"},
	{"client/node.go", "idleStreamTicks        = 30", "idleStreamTicks = 2"},
	{"client/node.go", "idlePrimaryStreamTicks = 600", "idlePrimaryStreamTicks = 2"},
}

// applyPatches returns the root of the module, and the contents of the changed files by absolute path.
func applyPatches(patches []Patch) (moduleRoot string, files map[string]string, err error) {
	output, err := exec.Command("go", "env", "GOROOT", "GOMOD").Output()
	if err != nil {
		return "", nil, fmt.Errorf("go env: %w", err)
	}
	goRoot, moduleFile, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	moduleRoot, files = filepath.Dir(moduleFile), map[string]string{}
	for _, patch := range patches {
		path := filepath.Join(moduleRoot, patch.Path)
		if relative, found := strings.CutPrefix(patch.Path, "$GOROOT"); found {
			path = filepath.Join(goRoot, relative)
		}
		if files[path] == "" {
			data, err := os.ReadFile(path)
			if err != nil {
				return "", nil, err
			}
			files[path] = string(data)
		}
		if count := strings.Count(files[path], patch.Old); count != 1 {
			return "", nil, fmt.Errorf("%s: expected 1 occurrence of %q, actual %d; update test/planted", path, patch.Old, count)
		}
		files[path] = strings.Replace(files[path], patch.Old, patch.New, 1)
	}
	return moduleRoot, files, nil
}

// Build writes a rootdiff binary with the fault hooks and patches to outputPath, which is absolute.
func Build(outputPath string, patches ...Patch) error {
	moduleRoot, files, err := applyPatches(slices.Concat(patches, hookPatches))
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "rootdiff-overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	replacements := map[string]string{
		filepath.Join(moduleRoot, "cmd/rootdiff/fault_hooks.go"): filepath.Join(moduleRoot, "test/planted/testdata/fault_hooks.go"),
	}
	for path, contents := range files {
		replacements[path] = filepath.Join(directory, strconv.Itoa(len(replacements))+".go")
		if err := os.WriteFile(replacements[path], []byte(contents), 0o600); err != nil {
			return err
		}
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings always encode.
	if err := os.WriteFile(overlayPath, overlay, 0o600); err != nil {
		return err
	}
	command := exec.Command("go", "build", "-overlay", overlayPath, "-o", outputPath, "./cmd/rootdiff")
	command.Dir = moduleRoot
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}
