//go:build netns && linux

// Package netns tests faults that only the kernel can produce: dropped packets, full filesystems and
// lost unsynced writes. It needs root, ip, nft, mkfs.ext4 and loop devices, and runs in its own
// network and mount namespaces: "go test -tags netns ./test/netns".
package netns

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
	"github.com/fourwinds-freight/rootdiff/test/scenarios"
)

// parentNamespaceVariable holds the network namespace of the process that started this one.
const parentNamespaceVariable = "NETNS_TEST_PARENT"

func TestMain(m *testing.M) {
	namespace, err := os.Readlink("/proc/self/ns/net")
	if parent := os.Getenv(parentNamespaceVariable); err == nil && (parent == "" || parent == namespace) {
		err = runInNewNamespaces(namespace)
	} else if err == nil {
		err = exec.Command("ip", "link", "set", "lo", "up").Run()
		if err == nil {
			clustertest.Main(m)
			return
		}
	}
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		os.Exit(exit.ExitCode())
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "cannot enter new network and mount namespaces, which needs root:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// runInNewNamespaces runs this executable again. Its packet filters and mounts end with it.
func runInNewNamespaces(currentNamespace string) error {
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Env = append(os.Environ(), parentNamespaceVariable+"="+currentNamespace)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	return command.Run()
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q: %s", name, arguments, output)
}

// disk is an ext4 filesystem in an image file.
type disk struct{ imagePath, mountPath string }

func (d disk) mount(t *testing.T) { runCommand(t, "mount", "-o", "loop", d.imagePath, d.mountPath) }

// startOnDisks starts a cluster of three nodes, each on its own filesystem.
func startOnDisks(t *testing.T, config localcluster.Config) (*scenarios.Cluster, []disk) {
	return startOnSizedDisks(t, config, diskBytes)
}

func startOnSizedDisks(t *testing.T, config localcluster.Config, byteCount int64) (*scenarios.Cluster, []disk) {
	directory := t.TempDir()
	var disks []disk
	for index := range 3 {
		path := filepath.Join(directory, fmt.Sprint("node", index+1))
		d := disk{path + ".img", path}
		require.NoError(t, errors.Join(os.Mkdir(d.mountPath, 0o700), os.WriteFile(d.imagePath, nil, 0o600), os.Truncate(d.imagePath, byteCount)))
		runCommand(t, "mkfs.ext4", "-q", "-b", "4096", "-m", "0", d.imagePath)
		d.mount(t)
		t.Cleanup(func() { runCommand(t, "umount", d.mountPath) })
		disks = append(disks, d)
	}
	config.Directory, config.ExtraArguments = directory, []string{"--marker-dir", getMarkerDirectory(directory)}
	return scenarios.Start(t, config), disks
}

func getMarkerDirectory(clusterDirectory string) string {
	return filepath.Join(clusterDirectory, "markers")
}
