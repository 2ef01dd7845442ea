package transfer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// openPartialFile opens and locks the file at path. If it has a second name, as after a kill within
// atomicfile.CommitNew, it is a finished export. It is then replaced by an empty file, and statePath is removed.
func openPartialFile(path, statePath string) (*os.File, error) {
	file, err := openLockedFile(path)
	if err != nil {
		return nil, err
	}
	var info syscall.Stat_t
	if err := syscall.Fstat(int(file.Fd()), &info); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "stat", Path: path, Err: err}, file.Close())
	}
	if info.Nlink <= 1 {
		return file, nil
	}
	defer file.Close()
	if err := atomicfile.Remove(statePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := atomicfile.Remove(path); err != nil {
		return nil, err
	}
	return openLockedFile(path)
}

func openLockedFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := lockPartialFile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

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
