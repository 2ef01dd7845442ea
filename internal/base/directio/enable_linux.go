package directio

import "golang.org/x/sys/unix"

// setDirectIO fails on a filesystem without O_DIRECT.
func setDirectIO(descriptor uintptr, isEnabled bool) bool {
	flags := 0
	if isEnabled {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, flags)
	return err == nil
}
