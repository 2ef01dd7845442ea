package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// ErrLongDiff reports a live diff that exceeds a limit of its request.
var ErrLongDiff = errors.New("the diff is too long or too old for a live diff")

// Detail is how much a reader needs of a change. Each level includes the lower ones.
type Detail uint8

// The levels of Detail.
const (
	DetailNone Detail = iota
	DetailKey
	DetailValue
	DetailOldValue
)

// LiveChange is a key that was written between two roots.
type LiveChange struct {
	// Change has only its Key until Detail is set. Its Kind stays 0 if the key has changed back.
	wire.Change
	Detail Detail
	// Values with different fingerprints differ. The sizes are 0 for an absent key.
	OldFingerprint, Fingerprint uint16
	OldValueBytes, ValueBytes   uint32
}

// LiveDiffRequest selects a short diff that many consumers share.
type LiveDiffRequest struct {
	From, To wire.Root
	// Prefixes is as in DiffRequest.
	Prefixes [][]byte
	// The diff fails with ErrLongDiff if From was superseded before MinSupersededMs, or it has more than MaxVersionCount versions.
	MinSupersededMs uint64
	MaxVersionCount int
	// Select sets the Detail of the changes that are needed. It is called again if the read is repeated.
	Select func(changes []LiveChange)
}

// LiveDiff is the result of ReadLiveDiff, and holds the memory for the next one.
type LiveDiff struct {
	// Changes is in key order.
	Changes []LiveChange

	builder pageBuilder
}

// ReadLiveDiff overwrites diff with the keys that were written between two retained roots. It reads only the values that
// request.Select asks for, so one call serves any number of filters.
func (s *Store) ReadLiveDiff(request LiveDiffRequest, diff *LiveDiff) error {
	return s.read(func(r *reader) error {
		b := &diff.builder
		b.reader, b.request = r, DiffRequest{Prefixes: request.Prefixes, OldValues: true}
		defer func() {
			b.plan.reset()
			b.reader, b.request = nil, DiffRequest{}
		}()
		if err := b.addRecentSources(&request); err != nil {
			return err
		}
		if err := diff.listChanges(request.MaxVersionCount); err != nil {
			return err
		}
		request.Select(diff.Changes)
		return diff.readSelectedChanges()
	})
}

// addRecentSources adds only sources that have the keys that changed back.
func (b *pageBuilder) addRecentSources(request *LiveDiffRequest) error {
	from, err := b.reader.locateRoot(request.From)
	if err != nil {
		return err
	}
	to, err := b.reader.locateRoot(request.To)
	switch {
	case err != nil:
		return err
	case from.root.Compare(to.root.Position) > 0:
		return fmt.Errorf("%w: from %s to %s", ErrReversedRoots, from.root.Position, to.root.Position)
	case !from.isCurrent && from.supersededMs < request.MinSupersededMs:
		return ErrLongDiff
	}
	start, err := b.plan.addRuns(b.reader, from, to, true)
	if err != nil || to.number < start.number {
		return err
	}
	return b.plan.addChangeSets(b.reader, start, to.point)
}

// listChanges fills d.Changes, and the builder's changes in parallel.
func (d *LiveDiff) listChanges(maxVersionCount int) error {
	b := &d.builder
	b.changes, b.keys, b.bounds = b.changes[:0], b.keys[:0], b.bounds[:0]
	for _, prefix := range b.request.getPrefixes() {
		keyRange, _ := b.makeKeyRange(prefix)
		if err := b.plan.seek(keyRange); err != nil {
			return err
		}
		for b.plan.hasNext() {
			next, err := b.plan.next(&b.keys)
			if err != nil {
				return err
			}
			if b.plan.entriesRead > maxVersionCount {
				return ErrLongDiff
			}
			if !next.isPlaceholder {
				b.changes = append(b.changes, next)
			}
		}
	}
	d.Changes = slices.Grow(d.Changes[:0], len(b.changes))[:len(b.changes)]
	for index := range b.changes {
		listed := &b.changes[index]
		d.Changes[index] = LiveChange{Change: wire.Change{Key: listed.key}, OldValueBytes: listed.before.size, ValueBytes: listed.after.size,
			OldFingerprint: listed.before.fingerprint, Fingerprint: listed.after.fingerprint}
	}
	return nil
}

// getSelectedSizes returns the sizes of the values that c carries.
func (c *LiveChange) getSelectedSizes() (valueBytes, oldValueBytes uint32) {
	switch {
	case c.Kind == 0 || c.Detail < DetailValue:
		return 0, 0
	case c.Detail == DetailValue:
		return c.ValueBytes, 0
	}
	return c.ValueBytes, c.OldValueBytes
}

func (d *LiveDiff) readSelectedChanges() error {
	b := &d.builder
	b.values.reset()
	for index := range d.Changes {
		selected, listed := &d.Changes[index], &b.changes[index]
		if selected.Detail == DetailNone {
			continue
		}
		isEqual, err := b.compareValues(listed.key, listed.before, listed.after)
		if err != nil {
			return err
		}
		if !isEqual {
			selected.Kind, selected.Depth = listed.getKind(), listed.depth
		}
	}
	for index := range d.Changes {
		listed := &b.changes[index]
		listed.after.size, listed.before.size = d.Changes[index].getSelectedSizes()
		b.values.add(b.reader, listed.key, listed.after)
		b.values.add(b.reader, listed.key, listed.before)
	}
	data, err := b.values.read(b.reader)
	for index := 0; index < len(d.Changes) && err == nil; index++ {
		selected := &d.Changes[index]
		valueBytes, oldValueBytes := selected.getSelectedSizes()
		selected.Value, selected.OldValue, data = data[:valueBytes], data[valueBytes:][:oldValueBytes], data[valueBytes+oldValueBytes:]
	}
	return err
}

// getKind requires that the two states differ.
func (t *transition) getKind() wire.ChangeKind {
	switch {
	case !t.after.isPresent():
		return wire.ChangeDelete
	case !t.before.isPresent():
		return wire.ChangeAdd
	}
	return wire.ChangeUpdate
}
