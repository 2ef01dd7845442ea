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

// stopTimeout bounds the wait for a thread that takes no signal, as on a hung disk. The others have stopped by then.
const stopTimeout = 10 * time.Second

// waitUntilStopped returns once every thread of the child has stopped, or the child has exited. It reaps nothing.
func waitUntilStopped(pid int) {
	for startedAt := time.Now(); time.Since(startedAt) < stopTimeout; time.Sleep(200 * time.Microsecond) {
		var info unix.Siginfo
		if err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT|unix.WNOHANG, nil); err != nil || info.Signo != 0 {
			return
		}
	}
}
