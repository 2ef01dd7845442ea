//go:build !linux

package localcluster

import (
	"errors"
	"sync/atomic"
	"syscall"
)

// markerParentDirectory is empty, which means the system's temporary directory.
const markerParentDirectory = ""

// newProcessAttributes keeps terminal signals from a node.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func prepareOversubscribedThread() {}

func interceptSyncs(*atomic.Int64) error { return errors.New("delaying syncs needs Linux") }

func waitUntilStopped(int) {}
