package localcluster

import "syscall"

// markerParentDirectory is a tmpfs, like the default location of sync markers.
const markerParentDirectory = "/dev/shm"

// newProcessAttributes keeps terminal signals from a node and kills it when its parent thread exits.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
