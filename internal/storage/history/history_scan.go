package history

import (
	"bytes"
	"fmt"
	"math"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// maxScannedVersions bounds the versions that one Scan examines, apart from those of its last key.
const maxScannedVersions = 16 * maxUnchangedKeys

// ScanRequest selects the keys of a Scan.
type ScanRequest struct {
	// From is the position of a root that is within the retention period. A hold is not enough, since expiry drops the versions after it.
	From wire.Position
	To   wire.Root
	// The following fields are those of a DiffRequest. MaxBytes counts only keys and values. Neither limit has a default.
	AfterKey, EndKey     []byte
	Prefixes             [][]byte
	KeysOnly             bool
	MaxBytes, MaxChanges int
	// IsSameChange, if set, reports whether a version takes the place of its key's previous one. It receives their generations.
	IsSameChange func(earlier, later uint64) bool
}

// Scan visits the keys that have a version between two roots, in key order, and builds a page from some of their states.
// It ends after a bounded amount of work. Index 0 means a key's state at ScanRequest.From, and each further one a version.
type Scan struct {
	builder *pageBuilder
	history keyHistory
	// prefixes holds those that the plan has not reached.
	prefixes    [][]byte
	generations []uint64
	keyCount    int
	// lastKey is the last key that is fully handled.
	lastKey        []byte
	isFull, isDone bool
	err            error
}

// ScanPage is the result of a Scan.
type ScanPage struct {
	// Changes has a packed update or delete for each accepted AddChange.
	Changes []byte
	// LastKey is the AfterKey of the next page, and empty if no key is left.
	LastKey []byte
}

// ScanHistories calls visit, which must call Scan.Next until that returns false. If a merge replaces files meanwhile,
// it calls visit again with a new Scan.
func (s *Store) ScanHistories(request ScanRequest, visit func(*Scan)) (page ScanPage, err error) {
	diff := DiffRequest{AfterKey: request.AfterKey, EndKey: request.EndKey, Prefixes: request.Prefixes, KeysOnly: request.KeysOnly,
		MaxBytes: request.MaxBytes, MaxChanges: request.MaxChanges}
	if err := diff.validatePrefixes(); err != nil {
		return page, err
	}
	err = s.read(func(r *reader) error {
		from, err := r.locateUnexpiredRoot(request.From)
		if err != nil {
			return err
		}
		to, err := r.locateRoot(request.To)
		if err != nil {
			return err
		}
		if from.root.Compare(to.root.Position) > 0 {
			return fmt.Errorf("%w: from %s to %s", ErrReversedRoots, from.root.Position, to.root.Position)
		}
		b := pageBuilderPool.Get().(*pageBuilder)
		defer b.release()
		b.reader, b.request = r, diff
		if err := b.plan.addVersionSources(r, from, to); err != nil {
			return err
		}
		scan := &Scan{builder: b, history: keyHistory{isSameChange: request.IsSameChange}, prefixes: diff.getPrefixes()}
		if visit(scan); scan.err != nil {
			return scan.err
		}
		page = ScanPage{}
		if !scan.isDone {
			page.LastKey = scan.lastKey
		}
		page.Changes, _, err = b.encodeChanges()
		return err
	})
	if err != nil {
		return ScanPage{}, err
	}
	return page, nil
}

// locateUnexpiredRoot ignores the holds.
func (r *reader) locateUnexpiredRoot(position wire.Position) (locatedRoot, error) {
	located, found, err := r.findPosition(position)
	isExpired := !located.isCurrent && located.supersededMs < r.store.horizonMs.Load()
	if err == nil && (!found || located.root.Position != position || isStep(located.root) || isExpired) {
		err = fmt.Errorf("%w: position %s is unknown or past the retention period", ErrRootNotRetained, position)
	}
	return located, err
}

// FindUnexpiredRoot returns the root at position if a Scan can start there, and otherwise ErrRootNotRetained.
func (s *Store) FindUnexpiredRoot(position wire.Position) (root wire.Root, err error) {
	err = s.read(func(r *reader) error {
		located, err := r.locateUnexpiredRoot(position)
		root = located.root
		return err
	})
	return root, err
}

// Next advances to the next key. It returns false at the end of the page.
func (s *Scan) Next() bool {
	b := s.builder
	for s.err == nil && !s.isFull {
		s.lastKey = append(s.lastKey[:0], s.history.key...)
		if !s.seekKey() {
			return false
		}
		if s.keyCount >= maxUnchangedKeys || s.history.versionCount >= maxScannedVersions || b.comparedBytes >= maxComparedBytes {
			return false
		}
		if s.keyCount++; s.keyCount == minScanKeys {
			b.reader.startScan()
		}
		if s.err = b.plan.readNextHistory(&s.history); s.err == nil && len(s.history.states) > 1 {
			return true
		}
	}
	return false
}

// seekKey moves to the first prefix that has a key left.
func (s *Scan) seekKey() (found bool) {
	for b := s.builder; !b.plan.hasNext() && s.err == nil; s.prefixes = s.prefixes[1:] {
		if len(s.prefixes) == 0 {
			s.isDone = true
			return false
		}
		if keyRange, isEmpty := b.makeKeyRange(s.prefixes[0]); !isEmpty {
			s.err = b.plan.seek(keyRange)
		}
	}
	return s.err == nil
}

// GetKey returns the current key, which is valid until the next call of Next.
func (s *Scan) GetKey() []byte { return s.history.key }

// GetGenerations returns a generation for each state of the current key. The first is meaningless. A version that a repair
// has recorded may have any generation after the previous root's, up to that of its own root.
func (s *Scan) GetGenerations() []uint64 {
	s.generations = s.generations[:0]
	for index := range s.history.states {
		s.generations = append(s.generations, s.history.states[index].generation)
	}
	return s.generations
}

// AreEqual compares two states of the current key. A failure ends the scan.
func (s *Scan) AreEqual(firstIndex, secondIndex int) bool {
	isEqual, err := s.builder.compareValues(s.history.key, s.history.states[firstIndex].value, s.history.states[secondIndex].value)
	if err != nil {
		s.err = err
	}
	return isEqual
}

// AddChange adds a state of the current key to the page. If the page is full, it ends before that key.
func (s *Scan) AddChange(index int) {
	b, key, value := s.builder, s.history.key, s.history.states[index].value
	if b.request.KeysOnly {
		value.size = 0
	}
	payloadBytes := b.pageBytes - maxChangeOverheadBytes*len(b.changes) + len(key) + int(value.size)
	s.isFull = len(b.changes) > 0 && (payloadBytes > b.request.MaxBytes || len(b.changes) >= b.request.MaxChanges)
	if !s.isFull {
		// A present state before, without a size, makes the change an update without an old value.
		b.changes = append(b.changes, change{key: bytes.Clone(key), transition: transition{before: valueRef{locator: math.MaxUint64}, after: value}})
		b.pageBytes = payloadBytes + maxChangeOverheadBytes*len(b.changes)
	}
}
