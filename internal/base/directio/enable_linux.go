package directio

import "golang.org/x/sys/unix"

// enableDirectReads fails on a filesystem without O_DIRECT.
func enableDirectReads(descriptor uintptr) bool {
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}
