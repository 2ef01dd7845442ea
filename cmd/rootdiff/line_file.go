package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// streamLinePrefix starts every JSON line of follow and watch.
	streamLinePrefix = `{"shard":`
	// maxStreamLineBytes covers the largest key and two values with every byte escaped.
	maxStreamLineBytes = 16 << 20
)

// lineFile is a regular file to which several runs of a command append lines, possibly at the same time.
type lineFile struct{ file *os.File }

// acquireLock keeps another process's repairEnd away from a write in progress. Some file systems have no locks.
func (f lineFile) acquireLock() (release func(), isLocked bool) {
	err := unix.FcntlFlock(f.file.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
	return func() { _ = unix.FcntlFlock(f.file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}) }, err == nil
}

func (f lineFile) Write(data []byte) (int, error) {
	release, _ := f.acquireLock()
	defer release()
	return f.file.Write(data)
}

// repairEnd makes the next write start a line. It removes a partial line of follow or watch, which no cursor covers,
// and terminates any other text.
func (f lineFile) repairEnd() error {
	// The shell opens the file only for writing. Closing any descriptor releases the lock, so this one is closed last.
	reader, _ := os.Open(fmt.Sprintf("/dev/fd/%d", f.file.Fd())) // Reading from a nil file fails.
	defer reader.Close()
	release, isLocked := f.acquireLock()
	defer release()
	info, err := f.file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	partialLine, err := readPartialLine(reader, info.Size())
	if err == nil && len(partialLine) == 0 {
		return nil
	}
	isStreamLine := bytes.HasPrefix(partialLine, []byte(streamLinePrefix[:min(len(partialLine), len(streamLinePrefix))]))
	if err != nil || !isLocked || !isStreamLine || json.Valid(partialLine) {
		_, err := f.file.WriteString("\n")
		return err
	}
	completeBytes := info.Size() - int64(len(partialLine))
	_, err = f.file.Seek(completeBytes, io.SeekStart)
	return errors.Join(err, f.file.Truncate(completeBytes))
}

// readPartialLine returns the bytes after the last line break.
func readPartialLine(reader io.ReaderAt, fileBytes int64) ([]byte, error) {
	tail := make([]byte, min(fileBytes, maxStreamLineBytes))
	_, err := reader.ReadAt(tail, fileBytes-int64(len(tail)))
	return tail[bytes.LastIndexByte(tail, '\n')+1:], err
}

// prepareLineOutput makes standard output, if it is a regular file, a lineFile that ends with a complete line.
func (c *dataCommand) prepareLineOutput() error {
	file, mode := getOutputFile(c.OutOrStdout())
	if !mode.IsRegular() {
		return nil
	}
	c.unbuffered.output = lineFile{file}
	return lineFile{file}.repairEnd()
}

// getOutputFile returns os.ModeIrregular unless output is an open file.
func getOutputFile(output io.Writer) (*os.File, os.FileMode) {
	file, _ := output.(*os.File)
	info, err := file.Stat()
	if err != nil {
		return nil, os.ModeIrregular
	}
	return file, info.Mode()
}
