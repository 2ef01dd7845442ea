package server

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/node/placement"
)

// bootIDPath holds a random value that changes with each boot. It exists on Linux only.
var bootIDPath = "/proc/sys/kernel/random/boot_id"

// getMarkerPath returns the path of a disk's sync marker in this boot. With the boot ID in the name, a
// marker that is restored together with the disk does not prove it current, even outside a tmpfs.
func getMarkerPath(directory string, identity placement.Identity) string {
	bootID, _ := os.ReadFile(bootIDPath)
	directory, _ = filepath.Abs(directory) // The log stores the path for a run with another working directory.
	return filepath.Join(directory, fmt.Sprintf("%x-%d-%x-%s", identity.ClusterID, identity.NodeID, identity.DiskID, strings.TrimSpace(string(bootID))))
}
