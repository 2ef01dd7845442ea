package tree

import "math/bits"

// baseLink relates a node to an earlier full record, its base. A delta record stores the link and the
// changed entries.
type baseLink struct {
	locator Locator // 0 if the node has no base; the masks are then meaningless
	// Bit i of changedMask: entry i differs from the base, or is not in it.
	changedMask uint64
	// Bit i of insertedMask: the key of entry i does not come from the base. Bit i of keptMask: the
	// node has key i of the base. Both are 0 while the node has exactly the keys of the base.
	insertedMask, keptMask uint64
}

// markChanged records that entry index differs from the base.
func (n *Node) markChanged(index int) { n.getBase().changedMask |= 1 << index }

func getLowMask(bitCount int) uint64 { return 1<<bitCount - 1 }

// findBaseBit returns the bit of keptMask that belongs to entry index, or 0 if that entry is inserted.
func (l baseLink) findBaseBit(index int) uint64 {
	switch {
	case l.keptMask == 0:
		return 1 << index
	case l.insertedMask>>index&1 != 0:
		return 0
	}
	remaining := l.keptMask
	for range index - bits.OnesCount64(l.insertedMask&getLowMask(index)) {
		remaining &= remaining - 1
	}
	return remaining & -remaining
}

// spliceEntry returns the link after an insert or delete at index, in a node that had count entries.
func (l baseLink) spliceEntry(count, index int, isDelete bool) baseLink {
	if l.keptMask == 0 {
		l.keptMask = getLowMask(count)
	}
	low := getLowMask(index)
	if isDelete {
		l.keptMask &^= l.findBaseBit(index)
		l.changedMask, l.insertedMask = l.changedMask&low|l.changedMask>>1&^low, l.insertedMask&low|l.insertedMask>>1&^low
	} else {
		l.changedMask, l.insertedMask = l.changedMask&low|l.changedMask&^low<<1|1<<index, l.insertedMask&low|l.insertedMask&^low<<1|1<<index
	}
	return l.discardIfUnused()
}

func (l baseLink) discardIfUnused() baseLink {
	if l.locator == 0 || l.keptMask == 0 {
		return baseLink{}
	}
	return l
}

// inheritBase returns the link of a node that is built from entries of other nodes, and from new
// entries, which have no node. The entries of one base are consecutive, so the middle one has the
// base that contributes most, if one contributes more than half.
func inheritBase(sources []step) (link baseLink) {
	for _, source := range sources[len(sources)/2:] {
		if source.node != nil {
			link.locator = source.node.getBase().locator
			break
		}
	}
	if link.locator == 0 {
		return link
	}
	for index, source := range sources {
		if source.node != nil {
			if old := source.node.getBase(); old.locator == link.locator && old.insertedMask>>source.index&1 == 0 {
				link.keptMask |= old.findBaseBit(source.index)
				link.changedMask |= old.changedMask >> source.index & 1 << index
				continue
			}
		}
		link.changedMask |= 1 << index
		link.insertedMask |= 1 << index
	}
	return link.discardIfUnused()
}
