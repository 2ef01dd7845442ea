// Package diskerror classifies the errors of file reads.
package diskerror

import (
	"errors"
	"runtime"
	"syscall"
)

// linuxEUCLEAN is syscall.EUCLEAN, which other systems do not define.
const linuxEUCLEAN = syscall.Errno(117)

// IsDataLoss reports whether a read failed because the stored bytes are lost, and not for lack of a
// resource or a permission. A disk reports an unreadable sector as EIO, and a filesystem that has
// checksums reports a mismatch as EIO or EBADMSG, and damage to its own structures as EUCLEAN.
func IsDataLoss(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || runtime.GOOS == "linux" && errors.Is(err, linuxEUCLEAN)
}
