// Package diskerror classifies the errors of file reads.
package diskerror

import (
	"errors"
	"slices"
	"syscall"
)

// IsDataLoss reports whether a read failed because the stored bytes are lost, and not for lack of a
// resource or a permission. A disk reports an unreadable sector as EIO, and a filesystem that has
// checksums reports a mismatch as EIO or EBADMSG.
func IsDataLoss(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && (errno == syscall.EIO || errno == syscall.EBADMSG || slices.Contains(systemDataLossErrors, errno))
}
