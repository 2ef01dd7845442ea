package server

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// resizeFile gives the file at path byteCount allocated bytes.
var resizeFile = func(path string, byteCount int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && byteCount > info.Size() {
		err = unix.Fallocate(int(file.Fd()), 0, 0, byteCount)
	} else if err == nil {
		err = file.Truncate(byteCount)
	}
	return errors.Join(err, file.Close())
}
