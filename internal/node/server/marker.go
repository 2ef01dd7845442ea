package server

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/node/placement"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// readHostIdentity leaves the fields empty that the system does not provide. The boot ID exists on Linux only.
func readHostIdentity() raftlog.HostIdentity {
	readID := func(path string) string {
		data, _ := os.ReadFile(path)
		return strings.TrimSpace(string(data))
	}
	hostName, _ := os.Hostname()
	return raftlog.HostIdentity{MachineID: readID("/etc/machine-id"), HostName: hostName, BootID: readID("/proc/sys/kernel/random/boot_id")}
}

// getMarkerPath returns the path of a disk's sync marker in one boot. With bootID in the name, a
// marker that is restored together with the disk does not prove it current, even outside a tmpfs.
func getMarkerPath(directory string, identity placement.Identity, bootID string) string {
	directory, _ = filepath.Abs(directory) // The log stores the path for a run with another working directory.
	return filepath.Join(directory, fmt.Sprintf("%x-%d-%x-%s", identity.ClusterID, identity.NodeID, identity.DiskID, bootID))
}
