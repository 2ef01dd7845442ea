//go:build !linux

package localcluster

import "syscall"

// markerParentDirectory is empty, which means the system's temporary directory.
const markerParentDirectory = ""

// newProcessAttributes keeps terminal signals from a node.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func prepareOversubscribedThread() {}
