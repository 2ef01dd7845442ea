package pgsink

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

var errCursorLost = errors.New("the database has lost or deleted a cursor; continuing from the stored ones")

// knownCursors has the last cursor of each shard that the sink has loaded or committed. The swap notices that a stored cursor
// has gone back only at the shard's next batch, which may never come.
type knownCursors struct {
	mutex   sync.Mutex
	cursors map[uint32]client.Cursor
	// claimNumber is that of the claim to which the cursors belong. It is 0 until their first read, and then constant.
	claimNumber atomic.Int64
}

// mergeLoaded keeps a known cursor that is later than the loaded one, since its shard may still be running from it.
func (k *knownCursors) mergeLoaded(loaded map[uint32]client.Cursor) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for shard, cursor := range loaded {
		if !isBehind(cursor, k.cursors[shard]) {
			k.cursors[shard] = cursor
		}
	}
}

// isBehind reports whether stored is missing or earlier than known. A cursor that does not parse has the earliest position.
func isBehind(stored, known client.Cursor) bool {
	storedInfo, _ := client.ParseCursor(stored)
	knownInfo, _ := client.ParseCursor(known)
	return stored == "" || isBeforePosition(storedInfo, knownInfo.Position)
}

// isBeforePosition is false in a reconciliation towards a later position, during which the cursor's own position is zero.
func isBeforePosition(cursor client.CursorInfo, position client.Position) bool {
	return cursor.Position.Compare(position) < 0 && cursor.TargetPosition.Compare(position) <= 0
}

func (k *knownCursors) setCursor(shard uint32, cursor client.Cursor) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.cursors[shard] = cursor
}

func (k *knownCursors) copyCursors() map[uint32]client.Cursor {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return maps.Clone(k.cursors)
}

// followUntilCursorIsLost is Follow, except that it also ends with errCursorLost. A failover or crash of the database can lose its
// last commits, and the claim of another sink deletes all cursors.
func (s *sink) followUntilCursorIsLost(ctx context.Context, store *client.Client, options client.FollowOptions) error {
	s.known = &knownCursors{cursors: map[uint32]client.Cursor{}}
	followContext, cancel := context.WithCancelCause(ctx)
	var verifier sync.WaitGroup
	defer verifier.Wait()
	defer cancel(nil)
	verifier.Go(func() {
		for wait.Sleep(followContext, wire.GroupLeaseDuration) {
			if err := s.verifyCursors(followContext); err != nil {
				cancel(err)
			}
		}
	})
	err := store.Follow(followContext, options, func(ctx context.Context, batch *client.Batch) error {
		err := s.applyBatch(ctx, batch)
		if err == nil {
			s.known.setCursor(batch.Shard, batch.Cursor)
		}
		return err
	})
	if ctx.Err() == nil && followContext.Err() != nil && errors.Is(err, context.Canceled) {
		return context.Cause(followContext)
	}
	return err
}

// verifyCursors returns errCursorLost if a stored cursor is missing or earlier than the known one. A later one is another sink's work.
// It only reports a failed read, since the database's next answer decides.
func (s *sink) verifyCursors(ctx context.Context) error {
	known := s.known.copyCursors() // Each was committed before the read.
	stored, err := s.readCursors(ctx, checkTimeout)
	if isClaimError(err) {
		return err
	} else if err != nil {
		if ctx.Err() == nil {
			s.config.OnError(fmt.Errorf("verify cursors: %w", err))
		}
		return nil
	}
	for shard, cursor := range known {
		if isBehind(stored[shard], cursor) {
			return fmt.Errorf("shard %d: %w", shard, errCursorLost)
		}
	}
	return nil
}
