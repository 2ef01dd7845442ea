package localcluster

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// markerParentDirectory is a tmpfs, like the default location of sync markers.
const markerParentDirectory = "/dev/shm"

// newProcessAttributes keeps terminal signals from a node and kills it when its parent thread exits.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// prepareOversubscribedThread sets what a node inherits from the calling thread.
// The timer slack makes the runtime's monitor thread poll 30 times less often after each wake-up.
// The priority keeps 1,000 nodes from starving the one process that runs all of their clients.
func prepareOversubscribedThread() {
	// Neither call can fail for these arguments.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(2*time.Millisecond), 0, 0, 0)
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, 19)
}
