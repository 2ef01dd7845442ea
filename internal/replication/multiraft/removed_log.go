package multiraft

import "fmt"

// RemovedLog holds the committed entries of a replica that was removed without a verified successor. They stay in the
// log, beside its tombstone, until Config.PreserveEntries has returned. The node gets no new replica of the group meanwhile.
type RemovedLog struct {
	Group GroupID
	// Voters are those of the configuration that removed the replica.
	Voters []NodeID
	// FirstIndex exceeds LastIndex if there are no entries.
	FirstIndex, LastIndex uint64
	// ReadEntries returns at least the first entry of [firstIndex, lastIndex]. An error stops the host.
	ReadEntries func(firstIndex, lastIndex uint64) ([]Entry, error)
}

func (r *replica) canPreserveEntries() bool {
	return r.worker.host.config.PreserveEntries != nil && r.slot.id != MetadataGroup && r.commitIndex > r.getBaseIndex()
}

// retireAfterPreservingEntries needs the log to show the removed replica's entries and commit index. record is its tombstone.
func (w *worker) retireAfterPreservingEntries(slot *groupSlot, record replicaRecord) {
	host, log := w.host, w.host.config.Log.GetGroup(slot.id)
	removed := RemovedLog{Group: slot.id, Voters: listNodes(record.configuration.Voters), LastIndex: log.GetHardState().GetCommit()}
	removed.FirstIndex, _ = log.FirstIndex()
	removed.ReadEntries = func(firstIndex, lastIndex uint64) ([]Entry, error) {
		stored, err := log.Entries(firstIndex, lastIndex+1, maxApplyingBytes)
		if err != nil {
			host.fail(fmt.Errorf("group %d: read entries [%d, %d] of the removed replica: %w", slot.id, firstIndex, lastIndex, err))
		}
		return convertEntries(stored), err
	}
	slot.queue.pushLong(func() {
		host.config.PreserveEntries(host.stopped, removed)
		// A round that began before the stop would still run the function.
		if host.stopped.Err() != nil {
			return
		}
		w.post(func() {
			slot.tombstone.hasEntries = false
			w.replaceLogWithTombstone(slot, record)
			w.discardMachineAfterSync(slot, true, func() {})
		})
	})
}
