package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// lockPartialFile makes this process the only writer of file until it is closed. It returns
// condition_failed if another export holds the file, or has renamed it since it was opened.
func lockPartialFile(file *os.File) error {
	errConcurrentExport := apierror.New(apierror.ConditionFailed, "another export is writing %s", file.Name())
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return errConcurrentExport
	} else if err != nil {
		return fmt.Errorf("lock %s: %w", file.Name(), err)
	}
	lockedInfo, err := file.Stat()
	if err != nil {
		return err
	}
	currentInfo, err := os.Stat(file.Name())
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(lockedInfo, currentInfo) {
		return errConcurrentExport
	}
	return err
}
