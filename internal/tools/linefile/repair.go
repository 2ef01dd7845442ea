package linefile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// maxTextBytes bounds the other text that is searched for an unfinished batch, so that appending to a long text file stays fast.
const maxTextBytes = 1 << 20

// Resumption says which changes the writer will print again.
type Resumption struct {
	ShardCount uint32
	// Cursors has an entry for each shard that the writer reads: the cursor from which it starts, or "" for a snapshot.
	Cursors map[uint32]client.Cursor
	// HasStoredCursors is true for a group, which prints every batch again that has no synced cursor line.
	HasStoredCursors bool
}

// tail is what follows a file's last cursor line.
type tail struct {
	// cutOffset is the start of the first change line or partial line, or else the file's size.
	cutOffset int64
	// text has the other lines after cutOffset, and a line break if the file would end without one.
	text []byte
	// changeCount lines belong to one batch of shard.
	changeCount int
	shard       uint32
}

func newRefusal(format string, arguments ...any) error {
	return apierror.New(apierror.ConditionFailed, "the output file is unchanged, because %s. Append to a new file, or remove those lines if they are an unfinished batch",
		fmt.Sprintf(format, arguments...))
}

// Repair makes the next write start a line and a batch. It removes an unfinished batch if the writer will print it again. Any other
// change lines after the last cursor line may be finished batches whose cursor lines the user has removed, so it then changes nothing and fails.
func (f *File) Repair(resumption Resumption) error {
	fileBytes, err := f.file.Seek(0, io.SeekEnd)
	if err != nil || fileBytes == 0 {
		return err
	}
	// The shell opens the file only for writing.
	path, err := getPath(f.file)
	if err == nil {
		f.reader, err = os.Open(path)
	}
	if err != nil {
		return apierror.New(apierror.ConditionFailed, "the output file must be readable, to check that it ends with a complete batch: %v", err)
	}
	end, err := readTail(f.reader, fileBytes, resumption.ShardCount)
	if err != nil {
		return err
	}
	if end.changeCount > 0 {
		if err := checkResumption(&backwardReader{file: f.reader, offset: end.cutOffset}, end, resumption); err != nil {
			return err
		}
	}
	if end.cutOffset < fileBytes {
		if err := f.truncate(end.cutOffset); err != nil {
			return err
		}
	}
	_, err = f.Write(end.text)
	return err
}

func readTail(file io.ReaderAt, fileBytes int64, shardCount uint32) (end tail, err error) {
	end.cutOffset = fileBytes
	var textLines [][]byte
	var version uint64
	var textBytes, keptLineCount int
	isTerminated := true
	for reader := (&backwardReader{file: file, offset: fileBytes}); textBytes < maxTextBytes; {
		text, err := reader.readLine()
		if errors.Is(err, io.EOF) {
			if end.changeCount > 0 {
				return end, newRefusal("it has %d change lines and no cursor line", end.changeCount)
			}
			break
		} else if err != nil {
			return end, err
		}
		line, kind := parseLine(text)
		isTerminated = isTerminated && (bytes.HasSuffix(text, []byte("\n")) || kind == partialLine)
		if kind == cursorLine {
			break
		}
		if kind == textLine {
			textLines, textBytes = append(textLines, text), textBytes+len(text)
			continue
		}
		end.cutOffset, keptLineCount = reader.offset, len(textLines)
		if kind == changeLine {
			shard, err := line.getShard(shardCount)
			if err != nil || end.changeCount > 0 && (shard != end.shard || line.Version != version) {
				return end, newRefusal("it ends with the change lines of several batches, and none of their cursor lines")
			}
			end.changeCount, end.shard, version = end.changeCount+1, shard, line.Version
		}
	}
	textLines = textLines[:keptLineCount]
	slices.Reverse(textLines)
	if end.text = slices.Concat(textLines...); !isTerminated {
		end.text = append(end.text, '\n')
	}
	return end, nil
}

// checkResumption compares the writer's cursor of the unfinished batch's shard with the last one that reader finds.
func checkResumption(reader *backwardReader, end tail, resumption Resumption) error {
	if resumption.HasStoredCursors {
		return nil
	}
	actual, isSelected := resumption.Cursors[end.shard]
	if !isSelected {
		return newRefusal("it ends with %d change lines of shard %d and no cursor line, and this command would not print them again", end.changeCount, end.shard)
	}
	expected, err := findLastCursor(reader, end.shard)
	if err == nil && expected != actual {
		return newRefusal("it ends with %d change lines of shard %d and no cursor line. To print them again, expected to resume from its last cursor of that shard, %q, actual %q",
			end.changeCount, end.shard, expected, actual)
	}
	return err
}

// findLastCursor returns "" if there is no cursor line of shard.
func findLastCursor(reader *backwardReader, shard uint32) (client.Cursor, error) {
	for {
		text, err := reader.readLine()
		if errors.Is(err, io.EOF) {
			return "", nil
		} else if err != nil {
			return "", err
		}
		// A quote in a key or a value is escaped, so only a cursor line has this.
		if !bytes.Contains(text, []byte(`"cursor":"`)) {
			continue
		}
		if line, kind := parseLine(text); kind == cursorLine {
			if actual, err := line.getShard(0); err == nil && actual == shard {
				return line.Cursor, nil
			}
		}
	}
}
