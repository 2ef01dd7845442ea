package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// maxStreamLineBytes covers the largest key and two values with every byte escaped.
const maxStreamLineBytes = 16 << 20

var (
	// streamLinePrefixes start the JSON lines of follow, watch and diff.
	streamLinePrefixes = []string{`{"shard":`, `{"kind":`, `{"cursor":`, `{"done":`}
	// changeLinePrefix matches what the change lines of one batch have in common.
	changeLinePrefix = regexp.MustCompile(`^\{("shard":\d+,)?"kind":`)
	// diagnosticPrefix matches the start of a line of standard error, which may share the file.
	diagnosticPrefix = compileDiagnosticPrefix()
)

func compileDiagnosticPrefix() *regexp.Regexp {
	prefixes := []string{`rootdiff: `, `\{"code":"\w+","message":`, `\d{4}/\d\d/\d\d \d\d:\d\d:\d\d [A-Z]+ rootdiff`}
	for _, candidate := range connectionHints {
		prefixes = append(prefixes, regexp.QuoteMeta(candidate.hint))
	}
	return regexp.MustCompile(strings.Join(prefixes, "|"))
}

// lineFile is a regular file to which several runs of a command append lines, possibly at the same time.
type lineFile struct {
	file *os.File
	// reader is nil if the file is unreadable. It stays open, since closing any descriptor releases the lock.
	reader *os.File
	// checkedBytes is the file's size after the last write of this process.
	checkedBytes int64
	// writeError is permanent, since the file may still end with a part of that write.
	writeError error
}

// acquireLock keeps another process's repairEnd away from a write in progress. Some file systems have no locks.
func (f *lineFile) acquireLock() (release func(), isLocked bool) {
	err := unix.FcntlFlock(f.file.Fd(), unix.F_SETLKW, &unix.Flock_t{Type: unix.F_WRLCK})
	return func() { _ = unix.FcntlFlock(f.file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}) }, err == nil
}

// Write first removes what another process has left of a write. If it fails, it leaves nothing of its own.
func (f *lineFile) Write(data []byte) (int, error) {
	if f.writeError != nil {
		return 0, f.writeError
	}
	release, isLocked := f.acquireLock()
	defer release()
	if isLocked && f.reader != nil {
		if err := f.repairEnd(isLocked); err != nil {
			return 0, err
		}
		if f.setBatchMarker(data) {
			defer f.clearBatchMarker()
		}
	}
	byteCount, err := f.file.Write(data)
	startBytes := f.checkedBytes
	f.checkedBytes, f.writeError = startBytes+int64(byteCount), err
	if err == nil || !isLocked {
		return byteCount, err
	}
	if info, statErr := f.file.Stat(); statErr != nil || info.Size() != f.checkedBytes {
		return byteCount, err
	}
	return 0, errors.Join(err, f.truncateFile(startBytes))
}

func (f *lineFile) truncateFile(byteCount int64) (err error) {
	f.checkedBytes, err = f.file.Seek(byteCount, io.SeekStart)
	return errors.Join(err, f.file.Truncate(byteCount))
}

// repairEnd makes the next write start a line and a batch. It removes an unfinished batch or doorbell, which no cursor
// covers, and terminates any other text.
func (f *lineFile) repairEnd(isLocked bool) error {
	info, err := f.file.Stat()
	if err == nil && isLocked && info.Size() != f.checkedBytes {
		defer f.clearBatchMarker()
	}
	for err == nil && info.Size() != f.checkedBytes {
		fileBytes := info.Size()
		f.checkedBytes = fileBytes
		endOffset := findPartialLineEnd(f.reader, fileBytes)
		completeBytes, isTerminated, readErr := findCompleteEnd(f.reader, endOffset)
		if batchOffset, isMarked := f.findMarkedBatch(endOffset); isMarked && isLocked {
			completeBytes = batchOffset
		} else if isTerminated {
			return nil
		}
		// The end may be that of a write in progress, since earlier releases and other programs take no lock.
		f.waitForWrites()
		info, err = f.file.Stat()
		if err != nil || info.Size() != fileBytes {
			continue
		}
		if readErr != nil || !isLocked || completeBytes == fileBytes {
			f.checkedBytes++
			_, err = f.file.WriteString("\n")
			return err
		}
		if err := f.truncateFile(completeBytes); err != nil {
			return err
		}
		f.checkedBytes = 0 // A complete line that diagnostics followed still lacks its line break.
		info, err = f.file.Stat()
	}
	return err
}

// waitForWrites returns after any write call that another process has started. Linux holds the inode's lock during
// such a call, and takes it for a chown even if that changes nothing or is refused.
func (f *lineFile) waitForWrites() { _ = f.file.Chown(-1, -1) }

func isDiagnostic(line []byte) bool {
	match := diagnosticPrefix.FindIndex(line)
	return match != nil && match[0] == 0
}

func isStreamLine(partialLine []byte) bool {
	return slices.ContainsFunc(streamLinePrefixes, func(prefix string) bool {
		return bytes.HasPrefix(partialLine, []byte(prefix[:min(len(partialLine), len(prefix))]))
	})
}

// findPartialLineEnd returns the end offset of a partial JSON line that only diagnostics follow, and otherwise fileBytes.
func findPartialLineEnd(reader io.ReaderAt, fileBytes int64) int64 {
	for endOffset := fileBytes; endOffset > 0; endOffset-- {
		line, err := readPartialLine(reader, endOffset)
		if err == nil && len(line) == 0 && endOffset == fileBytes {
			continue
		}
		endOffset -= int64(len(line))
		match := diagnosticPrefix.FindIndex(line)
		if err != nil || match == nil || match[0] > 0 && (!isStreamLine(line[:match[0]]) || json.Valid(line)) {
			break
		}
		if match[0] > 0 {
			return endOffset + int64(match[0])
		}
	}
	return fileBytes
}

// findCompleteEnd returns the size of a file without its unfinished write, and whether the file ends with a line break.
func findCompleteEnd(reader io.ReaderAt, fileBytes int64) (completeBytes int64, isTerminated bool, err error) {
	partialLine, err := readPartialLine(reader, fileBytes)
	batchPrefix := changeLinePrefix.Find(partialLine)
	if err != nil || !isStreamLine(partialLine) || batchPrefix == nil && json.Valid(partialLine) {
		return fileBytes, false, err
	}
	if len(partialLine) == 0 {
		return fileBytes, true, nil
	}
	completeBytes = fileBytes - int64(len(partialLine))
	for batchOffset, lineOffset := completeBytes, completeBytes; lineOffset > 0; {
		line, err := readPartialLine(reader, lineOffset-1)
		if err != nil {
			return fileBytes, false, err
		}
		prefix, isAdjacent := changeLinePrefix.Find(line), lineOffset == batchOffset
		lineOffset -= int64(len(line)) + 1
		if prefix == nil && isDiagnostic(line) {
			continue
		}
		if prefix == nil && bytes.Contains(line, []byte(`"cursor":"`)) {
			return batchOffset, false, nil
		}
		if prefix == nil || !isAdjacent || batchPrefix != nil && !bytes.Equal(prefix, batchPrefix) {
			break
		}
		batchPrefix, batchOffset = prefix, lineOffset
	}
	// These may be finished batches whose cursor lines the user has removed.
	return completeBytes, false, nil
}

// readPartialLine returns the bytes between the last line break and endOffset.
func readPartialLine(reader io.ReaderAt, endOffset int64) ([]byte, error) {
	for byteCount := int64(512); ; byteCount *= 2 {
		tail := make([]byte, min(endOffset, byteCount))
		_, err := reader.ReadAt(tail, endOffset-int64(len(tail)))
		if index := bytes.LastIndexByte(tail, '\n'); err != nil || index >= 0 || byteCount >= min(endOffset, maxStreamLineBytes) {
			return tail[index+1:], err
		}
	}
}

// prepareLineOutput makes standard output, if it is a regular file, a lineFile that ends with a complete line.
func (c *dataCommand) prepareLineOutput() error {
	file, mode := getOutputFile(c.OutOrStdout())
	if !mode.IsRegular() {
		return nil
	}
	// The shell opens the file only for writing.
	reader, _ := os.Open(fmt.Sprintf("/dev/fd/%d", file.Fd())) // Reading from a nil file fails.
	output := &lineFile{file: file, reader: reader}
	c.unbuffered.output = output
	release, isLocked := output.acquireLock()
	defer release()
	return output.repairEnd(isLocked)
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
