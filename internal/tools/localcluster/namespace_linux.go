package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// parentNetworkVariable holds the network namespace of the process that called RunInOwnNetwork.
const parentNetworkVariable = "LOCALCLUSTER_PARENT_NETWORK"

const networkNamespacePath = "/proc/self/ns/net"

// IsInOwnNetwork reports whether RunInOwnNetwork started this process.
func IsInOwnNetwork() bool {
	namespace, err := os.Readlink(networkNamespacePath)
	parent := os.Getenv(parentNetworkVariable)
	return err == nil && parent != "" && parent != namespace
}

// RunInOwnNetwork runs this command line again in new user and network namespaces, which needs no
// root, and returns its exit code. The packet filters of that process end with it.
func RunInOwnNetwork(ctx context.Context) (exitCode int, err error) {
	namespace, err := os.Readlink(networkNamespacePath)
	if err != nil {
		return 0, err
	}
	executable, err := os.Executable()
	if err != nil {
		return 0, err
	}
	command := exec.CommandContext(ctx, executable, os.Args[1:]...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Env = append(os.Environ(), parentNetworkVariable+"="+namespace)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = newProcessAttributes()
	command.SysProcAttr.Cloneflags = syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET
	command.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
	command.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	// The parent-death signal follows the thread that forked.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err = command.Run()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.Exited() {
		return exit.ExitCode(), nil
	}
	return 0, err
}

// preparePacketFilter starts the loopback interface of the new namespace, and checks that nft works.
func (c *Cluster) preparePacketFilter() error {
	if err := c.RestorePackets(); err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(socket) }()
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	if err := unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request); err != nil {
		return fmt.Errorf("start the loopback interface: %w", err)
	}
	return nil
}
