package history

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// locatedRoot is a root and its point in history.
type locatedRoot struct {
	point
	root         wire.Root
	supersededMs uint64 // 0 for the current root
	isCurrent    bool
}

// isStep reports whether root is an intermediate state of PublishAfterStep. Its position is no root's.
func isStep(root wire.Root) bool { return root.Hash == tree.Hash{} }

// locateBoundary returns the root at the end of a segment, whether it has expired or not.
func locateBoundary(end *boundary) locatedRoot {
	return locatedRoot{point: point{number: end.Number + 1}, root: end.Root}
}

// locateRoot checks the position, hash and age of root.
func (r *reader) locateRoot(root wire.Root) (locatedRoot, error) {
	located, found, err := r.findPosition(root.Position)
	if err != nil {
		return located, err
	}
	if !found || located.root != root || isStep(root) {
		return located, fmt.Errorf("%w: %s is unknown or expired", ErrRootNotRetained, root)
	}
	return located, r.checkHorizon(located)
}

func (r *reader) checkHorizon(located locatedRoot) error {
	horizonMs, holds := r.store.getRetention()
	if !located.isCurrent && located.supersededMs < horizonMs && !holds.containsRoot(located.root.Generation, located.supersededMs) {
		return fmt.Errorf("%w: %s was superseded at %d ms, before the horizon at %d ms", ErrRootNotRetained, located.root, located.supersededMs, horizonMs)
	}
	return nil
}

// findPosition returns the last root at or before position.
func (r *reader) findPosition(position wire.Position) (located locatedRoot, found bool, err error) {
	active := &r.view.active
	if position.Compare(active.Root.Position) >= 0 {
		return locatedRoot{point: point{active.Number, len(active.sets)}, root: active.Root, isCurrent: true}, true, nil
	}
	for table := active; table != nil; table = r.view.getMemtable(table.Number - 1) {
		ordinal := sort.Search(len(table.sets), func(index int) bool { return table.sets[index].from.Compare(position) > 0 }) - 1
		if ordinal >= 0 {
			set := table.sets[ordinal]
			return locatedRoot{point: point{table.Number, ordinal}, root: set.from, supersededMs: set.supersededMs}, true, nil
		}
	}
	if runs := r.view.runs; len(runs) > 0 && position.Compare(runs[len(runs)-1].End.Root.Position) < 0 {
		return r.findPositionInRuns(position)
	}
	files := r.view.getRetainedFiles()
	index := sort.Search(len(files), func(index int) bool { return files[index].End.Root.Compare(position) > 0 })
	if index == len(files) {
		return located, false, nil
	}
	file := files[index]
	roots, err := r.readSection(file, file.Roots)
	if err != nil {
		return located, false, err
	}
	ordinal := sort.Search(file.getRootCount(), func(index int) bool {
		root, _ := rootTable(roots).getRoot(index)
		return root.Compare(position) > 0
	}) - 1
	if ordinal < 0 {
		return located, false, nil
	}
	located.point = point{file.End.Number, ordinal}
	located.root, located.supersededMs = rootTable(roots).getRoot(ordinal)
	return located, true, nil
}

func (r *reader) findPositionInRuns(position wire.Position) (located locatedRoot, found bool, err error) {
	runs := r.view.runs
	run := r.getRunReader(sort.Search(len(runs), func(index int) bool { return runs[index].End.Root.Compare(position) > 0 }))
	count, err := run.countRootsUpTo(position)
	if count == 0 || err != nil {
		return located, false, err
	}
	located.root, located.supersededMs, err = run.readRoot(count - 1)
	return located, err == nil, err
}

// findHashInRuns returns the latest root with hash at or before limit.
func (r *reader) findHashInRuns(hash tree.Hash, limit wire.Position) (located locatedRoot, found bool, err error) {
	for index, file := range slices.Backward(r.view.runs) {
		if file.RootCount == 0 || file.StartGeneration > limit.Generation {
			continue
		}
		run, prefixesPerBlock := r.getRunReader(index), file.Kind.getStreamFormat(hashPrefixStream).BlockBytes/hashPrefixBytes
		count, err := run.countRootsUpTo(limit)
		for ordinal := count - 1; ordinal >= 0 && err == nil; ordinal-- {
			var block []byte
			block, err = run.streams[hashPrefixStream].ReadBlock(uint64(ordinal / prefixesPerBlock))
			if bytes.HasPrefix(block[min(ordinal%prefixesPerBlock*hashPrefixBytes, len(block)):], hash[:hashPrefixBytes]) {
				located.root, located.supersededMs, err = run.readRoot(ordinal)
				if err == nil && located.root.Hash == hash {
					return located, true, nil
				}
			}
		}
		if err != nil {
			return located, false, err
		}
	}
	return located, false, nil
}

// FindRoot returns the latest occurrence of hash at or before a position, or ErrRootNotRetained.
func (s *Store) FindRoot(hash tree.Hash, atOrBefore wire.Position) (root wire.Root, err error) {
	err = s.read(func(r *reader) error {
		// An expired occurrence may follow a held one.
		for limit := atOrBefore; ; limit = root.Position {
			located, found, err := r.findLatestHash(hash, limit)
			if err != nil {
				return err
			}
			if !found || isStep(located.root) {
				return fmt.Errorf("%w: %s is unknown or expired at or before position %s", ErrRootNotRetained, hash, atOrBefore)
			}
			root = located.root
			err = r.checkHorizon(located)
			if _, holds := s.getRetention(); err == nil || !holds.startsBefore(root.Generation) {
				return err
			}
			root.Generation--
		}
	})
	if err != nil {
		return wire.Root{}, err
	}
	return root, nil
}

// RetainsAllRoots reports whether it is certain that no root of the shard has expired.
func (s *Store) RetainsAllRoots() (retainsAll bool) {
	err := s.read(func(r *reader) error {
		first, err := r.locateRoot(initialBoundary.Root)
		retainsAll = first.isCurrent || first.supersededMs >= s.horizonMs.Load()
		return err
	})
	return retainsAll && err == nil
}

func (r *reader) findLatestHash(hash tree.Hash, limit wire.Position) (located locatedRoot, found bool, err error) {
	located, found, err = r.findPosition(limit)
	if found && located.root.Hash != hash {
		located, found, err = r.findHashBefore(hash, located.point)
	}
	if found || err != nil {
		return located, found, err
	}
	return r.findHashInRuns(hash, limit)
}

// findHashBefore searches the unmerged segments backward from limit. In files it scans the hash prefixes, and reads the
// root table only for a match.
func (r *reader) findHashBefore(hash tree.Hash, limit point) (located locatedRoot, found bool, err error) {
	for number := limit.number; number >= r.view.getFirstRetainedNumber(); number-- {
		if table := r.view.getMemtable(number); table != nil {
			for ordinal, set := range slices.Backward(table.sets) {
				if set.from.Hash == hash && (number < limit.number || ordinal < limit.ordinal) {
					return locatedRoot{point: point{number, ordinal}, root: set.from, supersededMs: set.supersededMs}, true, nil
				}
			}
			continue
		}
		file := r.view.files[r.view.findFileIndex(number)]
		prefixes, err := r.readSection(file, file.HashPrefixes)
		if err != nil {
			return located, false, err
		}
		if number == limit.number {
			prefixes = prefixes[:limit.ordinal*hashPrefixBytes]
		}
		for ordinal := len(prefixes)/hashPrefixBytes - 1; ordinal >= 0; ordinal-- {
			if !bytes.HasPrefix(prefixes[ordinal*hashPrefixBytes:], hash[:hashPrefixBytes]) {
				continue
			}
			roots, err := r.readSection(file, file.Roots)
			if err != nil {
				return located, false, err
			}
			if root, supersededMs := rootTable(roots).getRoot(ordinal); root.Hash == hash {
				return locatedRoot{point: point{number, ordinal}, root: root, supersededMs: supersededMs}, true, nil
			}
		}
	}
	return located, false, nil
}
