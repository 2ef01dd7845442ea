package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	// maxMismatchBytes bounds the lines that wait for a later line with the same key. Beyond it they are judged without that.
	maxMismatchBytes      = 64 << 20
	mismatchOverheadBytes = 128
	// maxUnacknowledgedGroups exceeds the groups that an interrupted import can have written from its NextLine on.
	maxUnacknowledgedGroups = maxQueuedGroups + 3
)

var errUnreadableSkippedLines = errors.New("the skipped lines cannot be compared with the cluster, because the credential lacks the read right")

// MissingLineError is the result of an import that has written nothing, because the cluster lacks the effect of Line,
// which precedes ImportOptions.StartLine.
type MissingLineError struct {
	Line int64
	// missingLines is skipChecker.missingLines. Line is the first of them.
	missingLines map[uint64]int64
}

func (e *MissingLineError) Error() string {
	return fmt.Sprintf("the cluster lacks the effect of line %d (%d lines in total), as after an undo, a prefix deletion or a recovery",
		e.Line, len(e.missingLines))
}

// keyState is a key's value hash, or zero if it is absent.
type keyState = tree.Hash

// mismatch is the last skipped line of a key, whose state in the cluster differs from expected.
type mismatch struct {
	line     int64
	key      string
	expected keyState
	// isPipedChange marks a line that the earlier run may not have read, because each run of follow or diff prints other lines.
	isPipedChange bool
}

// skipChecker proves that the cluster still has the effect of the lines before ImportOptions.StartLine. It compares them
// with the present values, and consults the history of each key that differs.
type skipChecker struct {
	store   *client.Client
	options *ImportOptions
	// mismatches is nil if the cluster cannot be read.
	mismatches    map[string]mismatch
	mismatchBytes int
	// missingLines has, by key hash, the last skipped line of each key that lacks its effect, until a later line names the key.
	missingLines map[uint64]int64
	// deferredEntries are those from StartLine on, while missingLines is not empty.
	deferredEntries []recordfile.Entry
	deferredBytes   int
	// untracedCount counts the absent keys without a retained version, which judgeMismatches has not reported yet.
	untracedCount atomic.Int64
}

func newSkipChecker(store *client.Client, options *ImportOptions) *skipChecker {
	return &skipChecker{store: store, options: options, mismatches: map[string]mismatch{}, missingLines: map[uint64]int64{}}
}

// takeSkippedEntries returns the entries to write. It returns none before every line before StartLine has passed.
func (c *skipChecker) takeSkippedEntries(ctx context.Context, entries []recordfile.Entry) ([]recordfile.Entry, error) {
	skippedCount, _ := slices.BinarySearchFunc(entries, c.options.StartLine, func(entry recordfile.Entry, line int64) int { return cmp.Compare(entry.Line, line) })
	if repeatedLines := c.options.repeatedLines; repeatedLines != nil {
		return slices.DeleteFunc(entries, func(entry recordfile.Entry) bool {
			return entry.Line < c.options.StartLine && repeatedLines[hashKey(entry.Key)] != entry.Line
		}), nil
	}
	var err error
	if c.mismatches != nil && skippedCount > 0 {
		err = c.compareEntries(ctx, entries[:skippedCount])
	}
	if err == nil && (skippedCount < len(entries) || c.mismatchBytes > maxMismatchBytes) {
		err = c.judgeMismatches(ctx)
	}
	if errors.Is(err, client.ErrPermissionDenied) {
		if c.options.firstImportedLine > 0 {
			return nil, errUnreadableSkippedLines
		}
		c.options.reportNotice("%v", errUnreadableSkippedLines)
		c.mismatches, c.mismatchBytes, err = nil, 0, nil
	}
	if err != nil {
		return nil, err
	}
	if len(c.missingLines) == 0 {
		return entries[skippedCount:], nil
	}
	return c.deferEntries(entries[skippedCount:])
}

// deferEntries returns all deferred entries once they name every key of missingLines, whose skipped lines then do not matter.
// The interrupted import may have applied them already.
func (c *skipChecker) deferEntries(entries []recordfile.Entry) ([]recordfile.Entry, error) {
	if c.options.IfAbsent && len(entries) > 0 {
		return nil, c.checkMissingLines()
	}
	for index := range entries {
		delete(c.missingLines, hashKey(entries[index].Key))
		c.deferredBytes += len(entries[index].Key) + len(entries[index].Value)
	}
	c.deferredEntries = append(c.deferredEntries, entries...)
	if len(c.missingLines) == 0 {
		entries, c.deferredEntries = c.deferredEntries, nil
		return entries, nil
	} else if len(c.deferredEntries) > maxUnacknowledgedGroups*maxGroupRecords || c.deferredBytes > maxUnacknowledgedGroups*maxGroupBytes {
		return nil, c.checkMissingLines()
	}
	return nil, nil
}

func (c *skipChecker) checkMissingLines() error {
	if len(c.missingLines) == 0 {
		return nil
	}
	firstLine := c.options.StartLine
	for _, line := range c.missingLines {
		firstLine = min(firstLine, line)
	}
	return &MissingLineError{firstLine, c.missingLines}
}

func (c *skipChecker) compareEntries(ctx context.Context, entries []recordfile.Entry) error {
	keys, isInEffect := make([][]byte, len(entries)), make([]bool, len(entries))
	for index := range entries {
		keys[index] = entries[index].Key
	}
	err := c.store.GetEach(ctx, keys, func(index int, record client.OptionalRecord) error {
		if entry := &entries[index]; entry.Kind == recordfile.Delete {
			isInEffect[index] = !record.Found
		} else {
			isInEffect[index] = record.Found && (c.options.IfAbsent || bytes.Equal(record.Value, entry.Value))
		}
		return nil
	})
	for index := 0; index < len(entries) && err == nil; index++ {
		entry := &entries[index]
		keyHash := hashKey(entry.Key)
		if _, found := c.mismatches[string(entry.Key)]; c.options.IfAbsent && (found || c.missingLines[keyHash] > 0) {
			continue // The first line of the key has won.
		} else if found {
			delete(c.mismatches, string(entry.Key))
			c.mismatchBytes -= len(entry.Key) + mismatchOverheadBytes
		}
		delete(c.missingLines, keyHash)
		if isInEffect[index] {
			continue
		}
		added := mismatch{line: entry.Line, key: string(entry.Key), isPipedChange: c.options.IsStream && entry.IsChange}
		if entry.Kind == recordfile.Put {
			added.expected = tree.HashValue(entry.Value)
		}
		c.mismatches[added.key], c.mismatchBytes = added, c.mismatchBytes+len(added.key)+mismatchOverheadBytes
	}
	return err
}

// judgeMismatches moves those whose effect is missing to missingLines, and forgets the others.
func (c *skipChecker) judgeMismatches(ctx context.Context) error {
	if len(c.mismatches) == 0 {
		return nil
	}
	topology, err := c.store.GetTopology(ctx)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(slices.Collect(maps.Values(c.mismatches)), maxConcurrentShards) {
		isMissing := make([]bool, len(chunk))
		err := visitConcurrently(ctx, chunk, len(chunk), func(ctx context.Context, index int, line mismatch) (err error) {
			recoveryGeneration := topology.RecoveryGenerations[keyspace.LocateKey([]byte(line.key), topology.ShardCount)]
			isMissing[index], err = c.isEffectMissing(ctx, line, recoveryGeneration)
			return err
		})
		if err != nil {
			return err
		}
		for index, line := range chunk {
			if isMissing[index] {
				c.missingLines[hashKey([]byte(line.key))] = line.line
			}
		}
	}
	if count := c.untracedCount.Swap(0); count > 0 {
		c.options.reportNotice("%d keys of the skipped lines are absent, and stay so: they were never imported, or deleted before the retention period", count)
	}
	clear(c.mismatches)
	c.mismatchBytes = 0
	return nil
}

// isEffectMissing is false if a later write or an expiry has replaced the effect of line, as it could have during an uninterrupted
// import. Only an operation removes the effect, by a deletion or by a return to a state from before the line.
func (c *skipChecker) isEffectMissing(ctx context.Context, line mismatch, recoveryGeneration uint64) (bool, error) {
	if line.isPipedChange {
		return true, nil
	}
	// firstIndexes has the index at which the key first had each state. Index 0 is its absence before the first version.
	firstIndexes, effectIndex := map[keyState]int{{}: 0}, -1
	if line.expected == (keyState{}) && recoveryGeneration == 0 {
		effectIndex = 0
	}
	var current keyState
	var isBulk bool
	index := 0
	for version, err := range c.store.History(ctx, []byte(line.key), time.Time{}) {
		if err != nil {
			return false, err
		}
		index, current, isBulk = index+1, keyState{}, version.IsBulk
		if version.Kind != client.ChangeDelete {
			current = tree.HashValue(version.Value)
		}
		if _, found := firstIndexes[current]; !found {
			firstIndexes[current] = index
		}
		// An equal version from before a recovery may be that of an earlier import, while that of the line is lost.
		if current == line.expected && version.Position.Generation >= recoveryGeneration {
			effectIndex = index
		}
	}
	switch {
	case effectIndex < 0:
		// Without a recovery, a line that has left no trace is one that the user's --start-line excludes.
		isMissing := recoveryGeneration > 0 || c.options.firstImportedLine > 0 && line.line >= c.options.firstImportedLine
		if !isMissing && index == 0 {
			c.untracedCount.Add(1)
		}
		return isMissing, nil
	case current == line.expected || !isBulk:
		return false, nil
	}
	return current == keyState{} || firstIndexes[current] < effectIndex, nil
}
