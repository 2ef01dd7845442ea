package transfer

import (
	"context"
	"io"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
)

// changeOrder refuses the output of follow that gives a wrong copy if its lines apply in order.
type changeOrder struct {
	highestVersions map[uint32]uint64
	hasEndedBatch   map[uint32]bool
}

func (o *changeOrder) checkEntry(entry *recordfile.Entry) error {
	if entry.Shard == nil {
		return nil
	}
	shard := *entry.Shard
	switch highest := o.highestVersions[shard]; {
	case entry.Kind == recordfile.SnapshotBatchEnd && (o.hasEndedBatch[shard] || len(entry.Value) > 0):
		return apierror.New(apierror.InvalidArgument, "line %d: a new snapshot of shard %d replaces its earlier keys, but does not say which of them to delete; "+
			"import a whole snapshot into an empty prefix", entry.Line, shard)
	case entry.Kind == recordfile.BatchEnd || entry.Kind == recordfile.SnapshotBatchEnd:
		o.hasEndedBatch[shard] = true
	case entry.Version > 0 && entry.Version < highest:
		return apierror.New(apierror.InvalidArgument, "line %d: version %d of shard %d follows version %d, expected the oldest changes first",
			entry.Line, entry.Version, shard, highest)
	default:
		o.highestVersions[shard] = max(highest, entry.Version)
	}
	return nil
}

// ReadWrites is recordfile.Read for the puts and deletes of an import.
func ReadWrites(ctx context.Context, input io.Reader, options *ImportOptions, handle func([]recordfile.Entry) error) error {
	order := changeOrder{map[uint32]uint64{}, map[uint32]bool{}}
	return recordfile.Read(ctx, input, options.Options, func(entries []recordfile.Entry) error {
		var refusal error
		writes := entries[:0]
		for index := 0; index < len(entries) && refusal == nil; index++ {
			entry := &entries[index]
			if entry.Kind == recordfile.Delete && options.IfAbsent {
				refusal = apierror.New(apierror.InvalidArgument, "line %d is a delete, and --if-absent leaves existing keys alone", entry.Line)
			} else if entry.Line >= options.StartLine {
				refusal = order.checkEntry(entry)
			}
			if refusal == nil && (entry.Kind == recordfile.Put || entry.Kind == recordfile.Delete) {
				writes = append(writes, *entry)
			}
		}
		if err := handle(writes); err != nil {
			return err
		}
		return refusal
	})
}
