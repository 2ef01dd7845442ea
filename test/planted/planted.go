// Package planted builds node binaries for "rootdiff check --binary": with hooks for power loss and
// clock jumps, and optionally with a bug that the check must find. The hooks are an overlay and
// the bugs are failpoints, so a release contains neither.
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

// LargeCluster makes four nodes and their clients behave as a hundred do: two relays collect shards for each other,
// and clients close idle streams and connections. The patched binary
// must also run the check, since that holds the clients.
var LargeCluster = []Patch{
	{"internal/node/placement/planner/roles.go", "minimumRelayCount   = 8", "minimumRelayCount = 2"},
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

// Build writes a rootdiff binary with the fault hooks, failpoints and patches to outputPath, which is absolute.
func Build(outputPath string, failpoints []string, patches ...Patch) error {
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
	command := exec.Command("go", "build", "-tags", "failpoints,invariants", "-overlay", overlayPath,
		"-ldflags", "-X github.com/fourwinds-freight/rootdiff/internal/base/failpoint.names="+strings.Join(failpoints, ","), "-o", outputPath, "./cmd/rootdiff")
	command.Dir = moduleRoot
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}
