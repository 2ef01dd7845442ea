package disk

import (
	"math/rand/v2"
	"slices"
	"time"
)

const pageBytes = 4096

// unsyncedWrite can undo one write.
type unsyncedWrite struct {
	sequence                uint64
	writtenAt               time.Time
	offset, length, oldSize int
	oldData                 []byte
}

// writeBytes returns data with update at offset, extended with zeros if necessary.
func writeBytes(data []byte, offset int, update []byte) []byte {
	data = append(data, make([]byte, max(0, offset+len(update)-len(data)))...)
	copy(data[offset:], update)
	return data
}

func (n *inode) write(sequence uint64, offset int, data []byte) {
	oldData := slices.Clone(n.data[min(offset, len(n.data)):min(offset+len(data), len(n.data))])
	n.unsyncedWrites = append(n.unsyncedWrites, &unsyncedWrite{sequence, time.Now(), offset, len(data), len(n.data), oldData})
	n.data = writeBytes(n.data, offset, data)
}

func (n *inode) undoWrites(writes []*unsyncedWrite) {
	for _, write := range slices.Backward(writes) {
		n.data = n.data[:write.oldSize]
		copy(n.data[min(write.offset, write.oldSize):], write.oldData)
	}
}

// dropUnsyncedWrites leaves none of them, or a prefix whose last write is torn, or unless keepsOrder a random subset of
// their pages. It returns the number of writes that it may have affected.
func (n *inode) dropUnsyncedWrites(keepsOrder bool) int {
	writes := slices.DeleteFunc(n.unsyncedWrites, func(write *unsyncedWrite) bool { return time.Since(write.writtenAt) > writebackDelay })
	n.unsyncedWrites = nil
	if len(writes) == 0 {
		return 0
	}
	switch choice := rand.IntN(4); {
	case choice == 0:
		writes = writes[rand.IntN(len(writes)):]
		n.undoWrites(writes[1:])
		torn := slices.Clone(n.data[writes[0].offset:][:rand.IntN(writes[0].length)])
		n.undoWrites(writes[:1])
		n.data = writeBytes(n.data, writes[0].offset, torn)
	case choice == 1 && !keepsOrder:
		cached := slices.Clone(n.data)
		n.undoWrites(writes)
		for offset := 0; offset < len(cached); offset += pageBytes {
			if rand.IntN(2) == 0 {
				n.data = writeBytes(n.data, offset, cached[offset:min(offset+pageBytes, len(cached))])
			}
		}
	default:
		n.undoWrites(writes)
	}
	return len(writes)
}

// entry is a name in a directory, whether or not it exists.
type entry struct {
	directory *inode
	name      string
}

// setEntry deletes name if node is nil.
func setEntry(entries map[string]*inode, name string, node *inode) {
	if node == nil {
		delete(entries, name)
	} else {
		entries[name] = node
	}
}

func (e entry) setDurably(node *inode) {
	setEntry(e.directory.entries, e.name, node)
	setEntry(e.directory.durableEntries, e.name, node)
}

type entryUpdate struct {
	entry
	node *inode
}

// directoryChange is a creation, link, removal or rename. It reaches the disk atomically.
type directoryChange struct {
	sequence  uint64
	changedAt time.Time
	updates   []entryUpdate
}

func (c *directoryChange) changesDirectory(directory *inode) bool {
	return slices.ContainsFunc(c.updates, func(update entryUpdate) bool { return update.directory == directory })
}

// changeEntries requires the mutex, as do the functions below.
func (d *Disk) changeEntries(updates ...entryUpdate) *directoryChange {
	for _, update := range updates {
		setEntry(update.directory.entries, update.name, update.node)
	}
	d.sequence++
	d.changes = append(d.changes, &directoryChange{d.sequence, time.Now(), updates})
	return d.changes[len(d.changes)-1]
}

// commitChanges makes the selected changes durable, and those older than writebackDelay. A change depends on the earlier ones of
// its entries. A rename between directories also depends on their creation, since no filesystem loses a file under both names.
func (d *Disk) commitChanges(isSelected func(*directoryChange) bool) {
	neededEntries, neededDirectories, isCommitted := map[entry]bool{}, map[*inode]bool{}, map[*directoryChange]bool{}
	for _, change := range slices.Backward(d.changes) {
		createsDirectory := slices.ContainsFunc(change.updates, func(update entryUpdate) bool { return neededDirectories[update.node] })
		isNeeded := slices.ContainsFunc(change.updates, func(update entryUpdate) bool { return neededEntries[update.entry] })
		if !createsDirectory && !isNeeded && !isSelected(change) && time.Since(change.changedAt) <= writebackDelay {
			continue
		}
		isCommitted[change] = true
		for _, update := range change.updates {
			neededEntries[update.entry] = true
			if createsDirectory || update.directory != change.updates[0].directory {
				neededDirectories[update.directory] = true
			}
		}
	}
	for _, change := range d.changes {
		for _, update := range change.updates {
			if isCommitted[change] {
				setEntry(update.directory.durableEntries, update.name, update.node)
			}
		}
	}
	d.changes = slices.DeleteFunc(d.changes, func(change *directoryChange) bool { return isCommitted[change] })
}

// dropUnsyncedChanges drops all or about half of them, and returns that number.
func (d *Disk) dropUnsyncedChanges() int {
	dropsAll := rand.IntN(2) == 0
	d.commitChanges(func(*directoryChange) bool { return !dropsAll && rand.IntN(2) == 0 })
	dropped := d.changes
	d.changes = nil
	for _, change := range dropped {
		for _, update := range change.updates {
			setEntry(update.directory.entries, update.name, update.directory.durableEntries[update.name])
		}
	}
	return len(dropped)
}
