package shard

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/operation"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// selectedPage holds the changes of one step, in key order, as they are valid at root.
type selectedPage struct {
	root         wire.Root
	changes      []wire.Change
	skippedCount uint64
	// lastKey is empty if no key is left.
	lastKey []byte
}

func (p *selectedPage) getSize() (byteCount int64) {
	for index := range p.changes {
		byteCount += int64(len(p.changes[index].Key) + len(p.changes[index].Value))
	}
	return byteCount
}

// excludeKeys removes the changes of the keys in actions, and counts those with operation.Skip.
func (p *selectedPage) excludeKeys(actions map[string]operation.Action) {
	p.changes = slices.DeleteFunc(p.changes, func(change wire.Change) bool {
		action, isExcluded := actions[string(change.Key)]
		if action == operation.Skip {
			p.skippedCount++
		}
		return isExcluded
	})
}

func (p *selectedPage) containsKey(key []byte) bool {
	_, found := slices.BinarySearchFunc(p.changes, key, func(change wire.Change, key []byte) int { return bytes.Compare(change.Key, key) })
	return found
}

func decodeChanges(packed []byte) (changes []wire.Change) {
	reader := wire.NewChangeReader(packed)
	for change := (wire.Change{}); reader.Next(&change); {
		changes = append(changes, wire.Change{Kind: change.Kind, Key: change.Key, Value: change.Value})
	}
	return changes
}

// checkRoots returns a root that covers every acknowledged write, if the replica is the leader and has every version since
// the roots of request. Only then may it answer resnapshot.
func (r *Replica) checkRoots(ctx context.Context, request *OperationRequest) (current wire.Root, err error) {
	if _, err := r.proposer.checkLeader(); err != nil {
		return current, err
	}
	done := make(chan error, 1)
	r.ReadCurrentRoot(func(_ wire.Root, err error) { done <- err })
	select {
	case err = <-done:
	case <-ctx.Done():
		err = r.newStepTimeoutError(ctx)
	}
	if err != nil {
		return current, err
	}
	return r.store.GetCurrentRoot(), r.checkRetention(request)
}

func (r *Replica) checkRetention(request *OperationRequest) error {
	for _, expected := range []*wire.Root{request.Start, request.From, request.To} {
		if expected == nil {
			continue
		}
		actual, err := r.store.FindUnexpiredRoot(expected.Position)
		if errors.Is(err, history.ErrRootNotRetained) || err == nil && actual != *expected {
			return apierror.New(apierror.Resnapshot, "shard %d: root %s is unknown or past the retention period", r.shard, expected)
		} else if err != nil {
			return r.convertHistoryError(err)
		}
	}
	return nil
}

// convertHistoryError returns unavailable also for a root that expires after checkRoots. The next attempt tells whether it is still needed.
func (r *Replica) convertHistoryError(err error) error {
	if _, isCoded := errors.AsType[*apierror.Error](err); err == nil || isCoded {
		return err
	}
	r.ReportReadError(err)
	return apierror.New(apierror.Unavailable, "shard %d: read history: %v", r.shard, err)
}

func (r *Replica) isRetained(position wire.Position) (bool, error) {
	_, err := r.store.FindUnexpiredRoot(position)
	if errors.Is(err, history.ErrRootNotRetained) {
		return false, nil
	}
	return err == nil, err
}

// selectPage runs off the commit path. It reads the root before the table of operations, which therefore has every step up to that root.
func (r *Replica) selectPage(ctx context.Context, request *OperationRequest) (*selectedPage, error) {
	root, err := r.checkRoots(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := r.manager.selectionPermits.Acquire(ctx, 1); err != nil {
		return nil, r.newStepTimeoutError(ctx)
	}
	defer r.manager.selectionPermits.Release(1)
	page := &selectedPage{root: root}
	if request.IsUndo {
		err = r.selectReverts(request, page)
	} else {
		err = r.selectDeletions(request, page)
	}
	if err != nil {
		return nil, r.convertHistoryError(err)
	}
	// The table may have lacked the target because that had just expired, and with it the request's roots.
	return page, r.checkRetention(request)
}

func (r *Replica) selectReverts(request *OperationRequest, page *selectedPage) error {
	window, err := r.operations.OpenRevertWindow(request.Target, r.isRetained)
	// A target whose first step follows the root has no version in it.
	if err != nil || window.IsEmpty() || window.Start.Compare(page.root.Position) >= 0 {
		return err
	}
	scanned, err := r.store.ScanHistories(history.ScanRequest{From: window.Start, To: page.root, AfterKey: request.AfterKey, Prefixes: request.Prefixes,
		KeysOnly: request.IsDryRun, MaxBytes: wire.MaxStepBytes, MaxChanges: request.MaxKeys, IsSameChange: window.IsSameChange}, func(scan *history.Scan) {
		for page.skippedCount = 0; scan.Next(); {
			generations := scan.GetGenerations()
			switch action, restoredIndex := window.SelectRevert(generations, scan.AreEqual); {
			case action == operation.Skip:
				page.skippedCount++
			case action == operation.Change && (!request.IsDryRun || !scan.AreEqual(restoredIndex, len(generations)-1)):
				scan.AddChange(restoredIndex)
			}
		}
	})
	page.changes, page.lastKey = decodeChanges(scanned.Changes), scanned.LastKey
	return err
}

// selectDeletions takes a page of the keys at the starting root, and excludes those that have other states since.
func (r *Replica) selectDeletions(request *OperationRequest, page *selectedPage) error {
	snapshot, err := r.store.ReadDiffPage(history.DiffRequest{To: *request.Start, AfterKey: request.AfterKey, Prefixes: request.Prefixes, KeysOnly: true,
		MaxBytes: wire.MaxStepBytes, MaxChanges: request.MaxKeys})
	if !snapshot.Done {
		page.lastKey = snapshot.LastKey
	}
	if page.changes = decodeChanges(snapshot.Changes); err != nil || len(page.changes) == 0 {
		return err
	}
	for index := range page.changes {
		page.changes[index].Kind = wire.ChangeDelete
	}
	window, err := r.operations.OpenDeletionWindow(request.ID, request.Start.Position, r.isRetained)
	if err != nil {
		return err
	}
	excluded := map[string]operation.Action{}
	scanned, err := r.store.ScanHistories(history.ScanRequest{From: window.Start, To: page.root, AfterKey: request.AfterKey, Prefixes: request.Prefixes,
		EndKey: page.changes[len(page.changes)-1].Key, IsSameChange: window.IsSameChange}, func(scan *history.Scan) {
		for scan.Next() {
			if !page.containsKey(scan.GetKey()) {
				continue
			}
			if action := window.SelectDeletion(scan.GetGenerations()); action != operation.Change {
				excluded[string(scan.GetKey())] = action
			}
		}
	})
	if len(scanned.LastKey) > 0 {
		page.lastKey = scanned.LastKey
		page.changes = slices.DeleteFunc(page.changes, func(change wire.Change) bool { return bytes.Compare(change.Key, page.lastKey) > 0 })
	}
	page.excludeKeys(excluded)
	return err
}

// dropChangedKeys advances page to the current root.
func (r *Replica) dropChangedKeys(request *OperationRequest, page *selectedPage) error {
	scanRequest := history.ScanRequest{From: page.root.Position, To: r.store.GetCurrentRoot(), AfterKey: request.AfterKey, Prefixes: request.Prefixes,
		IsSameChange: func(_, _ uint64) bool { return true }}
	excluded := map[string]operation.Action{}
	for isDone := len(page.changes) == 0 || scanRequest.To == page.root; !isDone; {
		scanRequest.EndKey = page.changes[len(page.changes)-1].Key
		scanned, err := r.store.ScanHistories(scanRequest, func(scan *history.Scan) {
			for scan.Next() {
				if page.containsKey(scan.GetKey()) {
					excluded[string(scan.GetKey())] = operation.Skip
				}
			}
		})
		if err != nil {
			return r.convertHistoryError(err)
		}
		scanRequest.AfterKey, isDone = scanned.LastKey, len(scanned.LastKey) == 0
	}
	page.root = scanRequest.To
	page.excludeKeys(excluded)
	return nil
}
