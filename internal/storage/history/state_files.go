package history

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/segment"
)

// minOmittedDivisor keeps a copy whole unless the undo runs are at least this fraction of the other files. Omitting
// less would not be worth the second pass that fetches them.
const minOmittedDivisor = 4

// ListStateFiles is ListFiles without the undo runs, which only older roots need. The files that remain are bounded by
// a few times the live data, whatever the retention. partialSince is the generation of their oldest root, or 0 if no
// file is omitted. A directory with these files opens after CompleteStateFiles.
func (f *Frozen) ListStateFiles() (files []FileInfo, partialSince uint64) {
	current := f.store.view.Load()
	files, undoCount := f.ListFiles(), max(current.getBaseIndex(), 0)
	hasRoots := slices.ContainsFunc(current.runs[:undoCount], func(run *runFile) bool { return run.RootCount > 0 })
	if !hasRoots || sumListedBytes(files[:undoCount]) < sumListedBytes(files[undoCount:])/minOmittedDivisor {
		return files, 0
	}
	return files[undoCount:], current.runs[undoCount].End.Root.Generation
}

func sumListedBytes(files []FileInfo) (byteCount int64) {
	for _, file := range files {
		byteCount += file.Bytes
	}
	return byteCount
}

// SumFileBytes returns the total size of the files of ListFiles.
func (f *Frozen) SumFileBytes() uint64 { return uint64(sumListedBytes(f.ListFiles())) }

func (f *Frozen) getDurableBoundary() *boundary {
	files := f.store.view.Load().files
	if len(files) == 0 {
		return &boundary{}
	}
	return &files[len(files)-1].End
}

// EstimateStateBytes returns the uncompressed size of the records at the last flush.
func (f *Frozen) EstimateStateBytes() uint64 { return f.getDurableBoundary().estimateBaseBytes() }

// ComputeMaxSeedBytes returns an upper bound for the files of a Seed of the last flush. It assumes no compression,
// and reads every key.
func (f *Frozen) ComputeMaxSeedBytes(ctx context.Context) (uint64, error) {
	// The checksums and block tables take less than 1/blockOverheadDivisor, and metadata and padding less than fixedBytes.
	const blockOverheadDivisor, fixedBytes = 64, 4 * segment.BlockBytes
	end := f.getDurableBoundary()
	keyBytes, err := f.sumKeyBytes(ctx, end.Root)
	if err != nil {
		return 0, err
	}
	// The leaves repeat the keys. The inner nodes and the run's fences together are smaller than the leaves.
	leafBytes := keyBytes + nodeBytesPerKey*end.KeyCount
	payloadBytes := end.estimateBaseBytes() + 2*leafBytes
	return payloadBytes + payloadBytes/blockOverheadDivisor + fixedBytes, nil
}

func (f *Frozen) sumKeyBytes(ctx context.Context, root wire.Root) (keyBytes uint64, _ error) {
	for request := (DiffRequest{To: root, KeysOnly: true}); ; {
		page, err := f.ReadDiffPage(request)
		var change wire.Change
		for changes := wire.NewChangeReader(page.Changes); changes.Next(&change); {
			keyBytes += uint64(len(change.Key))
		}
		if err := cmp.Or(err, ctx.Err()); err != nil || page.Done {
			return keyBytes, err
		}
		request.AfterKey = page.LastKey
	}
}

// IsMostlyHistory reports whether the stored versions have more than twice the size of the records at the last flush.
func (f *Frozen) IsMostlyHistory() bool {
	current := f.store.view.Load()
	versionBytes := sumHistoryBytes(current.getRetainedFiles())
	for _, run := range current.runs {
		versionBytes += run.PayloadBytes
	}
	return versionBytes > 2*f.EstimateStateBytes()
}

// EstimateStateBytes returns the uncompressed size of the records at the current root.
func (s *Store) EstimateStateBytes() uint64 { return s.view.Load().active.estimateBaseBytes() }

// CompleteStateFiles adds the empty run that stands for omitted undo runs.
func (e *Environment) CompleteStateFiles(directory string) error {
	filesystem := e.config.FS
	names, err := filesystem.List(directory)
	findRun := func(kind runKind) int {
		return slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, runKindNames[kind]+runSuffix) })
	}
	if err != nil || findRun(baseRun) < 0 || findRun(undoRun) >= 0 {
		return err
	}
	encoded, _, err := segment.ReadMetadata(filesystem, filesystem.PathJoin(directory, names[findRun(baseRun)]))
	if err != nil {
		return err
	}
	base, err := decodeRunMetadata(encoded)
	if err != nil {
		return err
	}
	return (&Store{environment: e, directory: directory}).createExpiredRun(base.End, true)
}

// createExpiredRun writes an empty undo run for the segments up to end.
func (s *Store) createExpiredRun(end boundary, isOmitted bool) error {
	description := runMetadata{FirstNumber: 1, Kind: undoRun, IsExpired: true, End: end}
	if isOmitted {
		description.Level = omittedLevel
	}
	writer, err := s.createRunWriter(description, nil, RequiredCategory)
	if err != nil {
		return err
	}
	_, err = writer.commit()
	return err
}

// GetPartialSince returns the generation of the oldest root if a transfer has omitted the history before it, and else 0.
func (f *Frozen) GetPartialSince() uint64 {
	runs := f.store.view.Load().runs
	// The parts of a seed before the last end at epoch 0.
	index := slices.IndexFunc(runs, func(run *runFile) bool { return run.End.Root.Epoch > 0 })
	if index < 0 || runs[0].Level != omittedLevel {
		return 0
	}
	return runs[index].End.Root.Generation
}
