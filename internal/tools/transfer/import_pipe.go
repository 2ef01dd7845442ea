package transfer

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
)

// firstCursorTimeout bounds the wait for the cursor line of changes without "shard". Those of diff have one, those of other programs need not.
const firstCursorTimeout = time.Second

var errCheckEnded = errors.New("the check of the leading snapshots has ended")

// pipeChecker reads a pipe without writing, while its leading snapshots can be refused for the keys of the cluster. A snapshot
// that was imported before sets records back, and only its later lines repair that, so a refusal must precede the first write.
type pipeChecker struct {
	changeChecker
	// shardCount is that of the source. It is 0 until the first cursor line has begun a snapshot under a filter for which the cluster has keys.
	shardCount uint32
	// lastSnapshotLine is the last line that has begun a snapshot, and lastLine the last that has passed.
	lastSnapshotLine, lastLine int64
	isFollowOutput             bool
}

// checkLeadingSnapshots returns the line up to which no snapshot of pipe lacks a key of target. An error that
// it does not return is left to the import, which reads the same bytes.
func checkLeadingSnapshots(parent context.Context, target keyReader, pipe io.Reader, options recordfile.Options) (checkedLine int64, _ error) {
	c := pipeChecker{changeChecker: newChangeChecker()}
	c.target = target
	options.OnNotice = nil
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	endTimer := time.AfterFunc(laterLinesTimeout, func() { cancel(errCheckEnded) })
	endTimer.Stop()
	defer endTimer.Stop()
	armedLine := int64(-1) // The lastSnapshotLine for which endTimer runs, or -1.
	var entryError error
	err := readUntilRefused(ctx, pipe, options, c.checkCompleteSnapshots, func(entries []recordfile.Entry) error {
		for index := range entries {
			if line := entries[index].CursorLine; line != nil && line.BeginsSnapshot {
				endTimer.Stop() // Reading the cluster's keys is no wait for input.
			}
			if entryError = c.checkLeadingEntry(parent, &entries[index]); entryError != nil {
				return entryError
			}
		}
		if timeout := c.getEndTimeout(); timeout == 0 {
			armedLine = -1
			endTimer.Stop()
		} else if armedLine != c.lastSnapshotLine {
			armedLine = c.lastSnapshotLine
			endTimer.Reset(timeout)
		}
		return nil
	})
	switch {
	case entryError != nil && !errors.Is(entryError, errCheckEnded) && !errors.Is(entryError, ErrInexactCopy):
		return 0, entryError
	case c.shardCount == 0:
		return 0, context.Cause(parent)
	case err == nil:
		return c.lastLine, c.checkEnd()
	case !errors.Is(err, errCheckEnded):
		return 0, err
	case c.hasSurplus() || c.hasUncomparedSnapshot: // The import repeats the check, and prints its notices.
		return 0, nil
	}
	return c.lastLine, nil
}

// checkLeadingEntry returns errCheckEnded if the writes can start.
func (c *pipeChecker) checkLeadingEntry(ctx context.Context, entry *recordfile.Entry) error {
	line := entry.CursorLine
	if c.shardCount == 0 && (line == nil && !entry.IsChange || line != nil && !line.BeginsSnapshot) {
		return errCheckEnded
	}
	if err := c.checkEntry(ctx, entry); err != nil {
		return err
	}
	c.lastLine, c.isFollowOutput = entry.Line, entry.Shard != nil
	if line == nil {
		return nil
	} else if c.hasUncomparedSnapshot {
		return errCheckEnded
	} else if line.BeginsSnapshot {
		c.lastSnapshotLine = entry.Line
	}
	if c.shardCount == 0 {
		cursor, err := parseCursor(line.Cursor)
		if err != nil {
			return err
		}
		if hasKey, err := c.target.hasKey(ctx, getPossiblePrefixes(&cursor)); err != nil {
			return err
		} else if !hasKey {
			return errCheckEnded
		}
		c.shardCount = line.ShardCount
	}
	if len(c.streamsByShard) >= int(c.shardCount) && !c.hasSurplus() {
		return errCheckEnded
	}
	return nil
}

func (c *pipeChecker) hasSurplus() bool {
	for stream := range c.visitStreams {
		if stream.surplus != nil {
			return true
		}
	}
	return false
}

// getEndTimeout returns how long to wait for the next snapshot, which output of only some shards never has.
// It returns 0 if more lines are certain to follow, or a refusal is pending.
func (c *pipeChecker) getEndTimeout() time.Duration {
	if c.shardCount == 0 {
		if c.lastLine == 0 || c.isFollowOutput {
			return 0
		}
		return firstCursorTimeout
	}
	for stream := range c.visitStreams {
		if stream.surplus != nil || stream.cursor.InSnapshot {
			return 0
		}
	}
	return laterLinesTimeout
}
