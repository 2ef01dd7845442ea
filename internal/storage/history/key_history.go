package history

import (
	"math"
)

// keyVersion is a key's state from the root with the given generation on.
type keyVersion struct {
	value      valueRef
	generation uint64
	depth      uint8
}

// keyHistory is one key's part of a range of history.
type keyHistory struct {
	key []byte
	// states has the state at the start of the range, whose generation is meaningless, and then every
	// version in it. It is empty for a placeholder.
	states []keyVersion
	// isSameChange is ScanRequest.IsSameChange.
	isSameChange func(earlier, later uint64) bool
	// versionCount counts the versions of all keys so far.
	versionCount int
	// maxStateCount, unless 0, drops the versions that would make states longer.
	maxStateCount int
}

func (h *keyHistory) appendVersion(version keyVersion) {
	h.versionCount++
	if last := len(h.states) - 1; h.isSameChange != nil && last > 0 && h.isSameChange(h.states[last].generation, version.generation) {
		h.states[last] = version
	} else if h.maxStateCount == 0 || len(h.states) < h.maxStateCount {
		h.states = append(h.states, version)
	}
}

// versionSource is a source that also has the versions behind its changes.
type versionSource interface {
	source
	// appendVersions extends history by the versions of head, the source's last change.
	appendVersions(history *keyHistory, head *change) error
}

// readNextHistory overwrites history with that of the smallest remaining key. All sources must be
// versionSources.
func (m *merger) readNextHistory(history *keyHistory) error {
	history.key, history.states = append(history.key[:0], m.heads[m.ranks[0].getIndex()].key...), history.states[:0]
	for {
		index := m.ranks[0].getIndex()
		if head := &m.heads[index]; !head.isPlaceholder {
			if err := m.sources[index].(versionSource).appendVersions(history, head); err != nil {
				return err
			}
		}
		if hasSameKey, err := m.advanceFirstSource(history.key); !hasSameKey {
			return err
		}
	}
}

// addVersionSources adds versionSources for all changes between two roots.
func (p *plan) addVersionSources(r *reader, from, to locatedRoot) error {
	next, err := p.addRuns(r, from, to, true)
	for ; next.number <= to.number && err == nil; next = (point{number: next.number + 1}) {
		end := math.MaxInt32
		if next.number == to.number {
			end = to.ordinal
		}
		if next.ordinal < end {
			err = p.addSegmentVersions(r, next, end)
		}
	}
	return err
}

func (p *plan) addSegmentVersions(r *reader, start point, end int) error {
	roots, err := r.readRootTable(start.number)
	if err != nil {
		return err
	}
	generations := make([]uint64, 0, len(roots)/rootRecordBytes+1)
	for ordinal := 1; ordinal < len(roots)/rootRecordBytes; ordinal++ {
		root, _ := roots.getRoot(ordinal)
		generations = append(generations, root.Generation)
	}
	generations = append(generations, r.view.getBoundary(start.number).Root.Generation)
	if start.number > r.view.getDurableNumber() {
		table := r.view.getMemtable(start.number)
		for ordinal := start.ordinal; ordinal < min(end, len(table.sets)); ordinal++ {
			p.sources = append(p.sources, &changeSetVersions{listSource{changeList: table.getChanges(ordinal)}, generations[ordinal]})
		}
		return nil
	}
	index, err := p.makeIndexSource(r, start.number, start.ordinal, end)
	index.prefetchValue = r.blocks.PrefetchRetained
	p.sources = append(p.sources, &indexVersions{index, generations})
	return err
}

// changeSetVersions is the versionSource of one change set in memory.
type changeSetVersions struct {
	listSource
	generation uint64
}

func (s *changeSetVersions) appendVersions(history *keyHistory, head *change) error {
	history.startAt(head.before)
	history.appendVersion(keyVersion{head.after, s.generation, head.depth})
	return nil
}

// startAt sets the state at the start, unless an earlier source has.
func (h *keyHistory) startAt(before valueRef) {
	if len(h.states) == 0 {
		h.states = append(h.states, keyVersion{value: before})
	}
}

// indexVersions is the versionSource of a segment file.
type indexVersions struct {
	*indexSource
	generations []uint64 // of the root that each change set produced
}

func (s *indexVersions) appendVersions(history *keyHistory, head *change) error {
	history.startAt(head.before)
	decoder := entryDecoder{data: s.earlierVersions}
	for isLast := false; !isLast; {
		next := s.lastVersion
		isLast = !decoder.hasUnread()
		if !isLast {
			decoder.readVersion(&next, s.number)
		}
		if decoder.hasFailed() || int(next.ordinal) >= len(s.generations) {
			return s.makeDecodeError()
		}
		if next.ordinal >= s.start && next.ordinal < s.end {
			history.appendVersion(keyVersion{next.value, s.generations[next.ordinal], next.depth})
		}
	}
	return nil
}
