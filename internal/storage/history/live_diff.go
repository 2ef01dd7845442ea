package history

import (
	"errors"
	"fmt"
	"math"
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
	// Generation is that of the key's last version. It is set only for LiveDiffRequest.Pick.
	Generation uint64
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
	// Origins, unless empty, replaces From. Pick then gets the keys that were written since the oldest origin without an error, and
	// the diff has one change for each element of its result, in that order. It is called again like Select.
	Origins []LiveOrigin
	Pick    func(written []LiveChange) []LivePick
}

// LiveDiff is the result of ReadLiveDiff, and holds the memory for the next one.
type LiveDiff struct {
	// Changes is in key order, unless the request has Origins.
	Changes []LiveChange

	builder   pageBuilder
	states    []keyVersion
	stateEnds []int
}

// ReadLiveDiff overwrites diff with the keys that were written between two retained roots. It reads only the values that
// request.Select asks for, so one call serves any number of filters.
func (s *Store) ReadLiveDiff(request LiveDiffRequest, diff *LiveDiff) error {
	return s.read(func(r *reader) error {
		b := &diff.builder
		b.reader, b.request = r, DiffRequest{Prefixes: request.Prefixes, OldValues: true, MaxChanges: math.MaxInt}
		defer func() {
			b.plan.reset()
			b.reader, b.request = nil, DiffRequest{}
		}()
		b.changes, b.keys, b.bounds = b.changes[:0], b.keys[:0], b.bounds[:0]
		listChanges := diff.listChanges
		if len(request.Origins) > 0 {
			listChanges = diff.listPickedChanges
		}
		if err := listChanges(&request); err != nil {
			return err
		}
		diff.Changes = slices.Grow(diff.Changes[:0], len(b.changes))[:len(b.changes)]
		for index := range b.changes {
			listed := &b.changes[index]
			diff.Changes[index] = LiveChange{Change: wire.Change{Key: listed.key}, OldValueBytes: listed.before.size, ValueBytes: listed.after.size,
				OldFingerprint: listed.before.fingerprint, Fingerprint: listed.after.fingerprint}
		}
		request.Select(diff.Changes)
		return diff.readSelectedChanges()
	})
}

// locateRecentRoot locates the origin of a live diff.
func (r *reader) locateRecentRoot(root wire.Root, to locatedRoot, minSupersededMs uint64) (locatedRoot, error) {
	from, err := r.locateRoot(root)
	switch {
	case err != nil:
	case root.Compare(to.root.Position) > 0:
		err = fmt.Errorf("%w: from %s to %s", ErrReversedRoots, root.Position, to.root.Position)
	case !from.isCurrent && from.supersededMs < minSupersededMs:
		err = ErrLongDiff
	}
	return from, err
}

// scanPrefixes calls readKey, which must advance the plan, until that has no key with a prefix of the request left.
func (b *pageBuilder) scanPrefixes(readKey func() error) (err error) {
	for _, prefix := range b.request.getPrefixes() {
		keyRange, _ := b.makeKeyRange(prefix)
		for err = b.plan.seek(keyRange); err == nil && b.plan.hasNext(); {
			err = readKey()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listChanges fills the builder's changes, from sources that have the keys that changed back.
func (d *LiveDiff) listChanges(request *LiveDiffRequest) error {
	b := &d.builder
	to, err := b.reader.locateRoot(request.To)
	if err != nil {
		return err
	}
	from, err := b.reader.locateRecentRoot(request.From, to, request.MinSupersededMs)
	if err != nil {
		return err
	}
	start, err := b.plan.addRuns(b.reader, from, to, true)
	if err == nil && start.number <= to.number {
		err = b.plan.addChangeSets(b.reader, start, to.point)
	}
	if err != nil {
		return err
	}
	return b.scanPrefixes(func() error {
		next, err := b.plan.next(&b.keys)
		if err == nil && b.plan.entriesRead > request.MaxVersionCount {
			return ErrLongDiff
		}
		if !next.isPlaceholder {
			b.changes = append(b.changes, next)
		}
		return err
	})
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

// markSelectedReverts sets isPlaceholder of each selected change whose two states are equal.
func (d *LiveDiff) markSelectedReverts() (err error) {
	b := &d.builder
	b.possibleReverts, b.comparedBytes = b.possibleReverts[:0], 0
	for index := range d.Changes {
		switch listed := &b.changes[index]; {
		case d.Changes[index].Detail == DetailNone:
		case b.canDeferComparison(listed):
			b.deferComparison(index, listed.transition)
		default:
			if listed.isPlaceholder, err = b.compareValues(listed.key, listed.before, listed.after); err != nil {
				return err
			}
		}
	}
	return b.markReverts()
}

func (d *LiveDiff) readSelectedChanges() error {
	b := &d.builder
	b.values.reset()
	if err := d.markSelectedReverts(); err != nil {
		return err
	}
	b.values.plansReads = true
	for index := range d.Changes {
		selected, listed := &d.Changes[index], &b.changes[index]
		if selected.Detail != DetailNone && !listed.isPlaceholder {
			selected.Kind, selected.Depth = listed.getKind(), listed.depth
		}
		listed.after.size, listed.before.size = selected.getSelectedSizes()
		b.values.add(b.reader, listed.key, listed.after)
		b.values.add(b.reader, listed.key, listed.before)
	}
	b.values.prefetchValues(b.reader)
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
