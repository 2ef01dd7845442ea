package server

import "golang.org/x/sys/unix"

// reservedDescriptorCount covers the open segment files and the connections of 3,000 consumers and 1,000
// nodes. It takes 128 KiB of kernel memory.
const reservedDescriptorCount = 16 << 10

// growDescriptorTable enlarges the kernel's table of this process's file descriptors in one step. Linux
// otherwise doubles it on demand, and each doubling blocks every open and accept for an RCU grace
// period, 20 to 30 ms on a busy machine. A failure costs only those delays.
func growDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if last, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, reservedDescriptorCount))-1); err == nil {
		_ = unix.Close(last)
	}
}
