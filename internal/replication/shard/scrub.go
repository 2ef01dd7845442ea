package shard

import (
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/storage/idempotency"
)

// listDurableKeyFiles returns the idempotency files that the last durable state names, or none if that is unreadable,
// which the scrub of the history reports. A file is deleted only after it has left this list.
func (r *Replica) listDurableKeyFiles() []idempotency.RunFile {
	frozen := r.store.Freeze()
	defer frozen.Close()
	durable, err := readDurableState(frozen)
	if err != nil {
		return nil
	}
	return durable.keys.ListRunFiles()
}

// listScrubTasks has the scrub verify the idempotency files. Damage closes the replica, which rewrites them; see reopen.go.
func (r *Replica) listScrubTasks() (tasks []history.ScrubTask) {
	for _, file := range r.listDurableKeyFiles() {
		tasks = append(tasks, history.ScrubTask{Bytes: file.GetBytes(), Run: func(filesystem vfs.FS, pacer io.Writer) error {
			err := file.Verify(filesystem, r.manager.getPath(r.shard, ""), pacer)
			if !errors.Is(err, history.ErrCorrupt) {
				return err
			}
			if !slices.Contains(r.listDurableKeyFiles(), file) {
				return nil
			}
			// The only replica goes on until a write needs the damaged block, because the file may expire first.
			if group := r.manager.getSlot(r.shard).getGroup(); group != nil && r.manager.isOnlySource(r.shard, group) {
				return err
			}
			r.group.ReportDamage(classifyError(r.shard, err))
			return nil
		}})
	}
	return tasks
}
