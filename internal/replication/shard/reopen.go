package shard

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/directio"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/storage/idempotency"
)

// A machine can close although its history is intact: for a damaged idempotency file, or for a read error that does
// not recur. The replica then rewrites the damaged files with the records of the others, and opens again. That
// needs no leader, so it also works if every replica has closed.

// minReopenInterval leaves the leader time to rebuild a replica that closes again at once.
const minReopenInterval = 10 * time.Second

// keysRequest is the payload of a query for idempotency keys. Its fields are exported for encoding/binary.
type keysRequest struct {
	idempotency.Selection
	// AppliedIndex is that of the requester's state. No later entry has inserted a record that it needs.
	AppliedIndex uint64
}

func readDurableState(frozen *history.Frozen) (state, error) {
	_, data, err := frozen.ReadDurableState()
	if err != nil {
		return state{}, err
	}
	return decodeState(data)
}

// newKeysReader returns the historysync.LocalSource.ReadIdempotencyKeys of the store in directory.
func (m *Manager) newKeysReader(frozen *history.Frozen, directory string) func([]byte) ([]byte, error) {
	getState := sync.OnceValues(func() (state, error) { return readDurableState(frozen) })
	return func(payload []byte) ([]byte, error) {
		var request keysRequest
		if _, err := binary.Decode(payload, binary.LittleEndian, &request); err != nil {
			return nil, err
		}
		durable, err := getState()
		if err != nil {
			return nil, err
		}
		if durable.appliedIndex < request.AppliedIndex && durable.clockMs <= request.NewestMs {
			return nil, fmt.Errorf("expected a flush from index %d on or after %d ms, actual index %d at %d ms", request.AppliedIndex, request.NewestMs, durable.appliedIndex, durable.clockMs)
		}
		records, err := durable.keys.ReadSelection(m.config.FS, directory, request.Selection)
		// A directory that has replaced the frozen one may have other runs under the same names.
		return records, errors.Join(err, frozen.VerifyIdentity())
	}
}

// rewriteDamagedKeyFiles returns the state that names the new files, or nil if no file of the closed store is damaged.
func (m *Manager) rewriteDamagedKeyFiles(ctx context.Context, shard uint32, frozen *history.Frozen, fetcher *historysync.Fetcher) ([]byte, error) {
	durable, err := readDurableState(frozen)
	if err != nil {
		return nil, err
	}
	isChanged, err := durable.keys.RewriteDamagedRuns(directio.FS{FS: m.config.FS}, m.getPath(shard, ""), durable.position, func(selection idempotency.Selection) ([]byte, error) {
		payload, err := binary.Append(nil, binary.LittleEndian, keysRequest{selection, durable.appliedIndex})
		if err != nil {
			return nil, err
		}
		return fetcher.FetchIdempotencyKeys(ctx, payload)
	})
	if !isChanged {
		return nil, err
	}
	return durable.encode(), nil
}

// storeState makes state that of the closed store's last root.
func (m *Manager) storeState(shard uint32, state []byte) error {
	builder, err := historysync.OpenBuilder(m.config.History, m.getPath(shard, ""))
	if err != nil {
		return err
	}
	return errors.Join(builder.Finish(state), builder.Close())
}

// reopenIfHistoryIntact does nothing, and returns false, if the replica is open or its history needs a repair.
func (t *repairTask) reopenIfHistoryIntact(ctx context.Context) (isIntact bool, _ error) {
	m, slot := t.manager, t.manager.getSlot(t.shard)
	if m.GetReplica(t.shard) != nil || m.hasDirectory(t.shard, repairSuffix) {
		return false, nil
	}
	if err := wait.SleepOrError(ctx, time.Until(slot.reopenedAt.Add(minReopenInterval))); err != nil {
		return false, err
	}
	source, err := m.openLiveSource(t.shard)
	if err != nil {
		return false, err
	}
	defer source.Close()
	for _, file := range source.ListFiles() {
		err := source.CopyFile(io.Discard, file)
		if errors.Is(err, history.ErrCorrupt) {
			return false, nil
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return false, err
		}
	}
	fetcher := m.newFetcher(t.shard, listMemberNodes(t.group))
	state, err := m.rewriteDamagedKeyFiles(ctx, t.shard, source.Frozen, fetcher)
	fetcher.Close()
	// Every read verifies its block, and the replica may not need the damaged one before it expires.
	if err != nil && ctx.Err() == nil {
		m.repairs.config.Logger.Warn("rewriting the idempotency files failed", "shard", t.shard, "error", err)
	}
	slot.reopenedAt = time.Now()
	return true, t.replaceState(ctx, func() error {
		if state == nil {
			return nil
		}
		return m.storeState(t.shard, state)
	})
}
