package raftlog

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// requireDiskState opens fs, checks its state, runs use (if not nil) and closes it.
func requireDiskState(t *testing.T, expected DiskState, fs, markerFS vfs.FS, use func(*Log)) {
	t.Helper()
	log := openLog(t, newTestConfig(fs, markerFS))
	require.Equal(t, expected, log.GetDiskState())
	if use != nil {
		use(log)
	}
	require.NoError(t, log.Close())
}

func TestRebootNeedsEnableMarker(t *testing.T) {
	fs, markerFS := vfs.NewMem(), vfs.NewMem()
	writeOne := func(log *Log) { writeEntries(t, log, 1, 1) }
	requireDiskState(t, Empty, fs, markerFS, nil)
	requireDiskState(t, Empty, fs, markerFS, writeOne)
	requireDiskState(t, Current, fs, markerFS, nil)

	markerFS = vfs.NewMem()
	requireDiskState(t, PossiblyOld, fs, markerFS, writeOne)
	requireDiskState(t, PossiblyOld, fs, markerFS, func(log *Log) { require.NoError(t, log.EnableMarker()) })
	requireDiskState(t, Current, fs, markerFS, nil)
}

func TestScenarioWipedFollower(t *testing.T) {
	var original, older *vfs.MemFS
	var markerFS vfs.FS
	// older lacks only the last acknowledged batch of original.
	prepareDisks := func() {
		fs := vfs.NewCrashableMem()
		markerFS = vfs.NewMem()
		log := openLog(t, newTestConfig(fs, markerFS))
		writeEntries(t, log, 1, 3)
		older = cloneSyncedData(fs)
		writeEntries(t, log, 1, 1)
		original = cloneSyncedData(fs)
	}

	prepareDisks()
	requireDiskState(t, Current, original, markerFS, nil)
	requireDiskState(t, PossiblyOld, older, markerFS, nil)

	// The restored copy reaches the marker's frame number, with equal sizes.
	prepareDisks()
	requireDiskState(t, PossiblyOld, older, vfs.NewMem(), func(log *Log) { writeEntries(t, log, 2, 1) })
	requireDiskState(t, PossiblyOld, older, markerFS, nil)

	// The original returns after a restored copy ran, with or without a marker.
	for _, enablesMarker := range []bool{false, true} {
		prepareDisks()
		requireDiskState(t, PossiblyOld, older, markerFS, func(log *Log) {
			writeEntries(t, log, 2, 1)
			if enablesMarker {
				require.NoError(t, log.EnableMarker())
			}
		})
		requireDiskState(t, PossiblyOld, original, markerFS, nil)
	}

	// The original returns after a run on an empty directory, with identical batches.
	prepareDisks()
	requireDiskState(t, Empty, vfs.NewMem(), markerFS, func(log *Log) { writeEntries(t, log, 1, 3) })
	requireDiskState(t, PossiblyOld, original, markerFS, nil)

	// The marker is stale, because the node ran with another marker path.
	prepareDisks()
	requireDiskState(t, PossiblyOld, original, vfs.NewMem(), func(log *Log) { writeEntries(t, log, 1, 2) })
	requireDiskState(t, PossiblyOld, original, markerFS, nil)
}

func getFileData(t *testing.T, fs *vfs.MemFS, path string) []byte {
	data, err := fs.UnsafeGetFileDataBuffer(path)
	require.NoError(t, err)
	return data
}

// TestScenarioPowerLossAndDamage flips one bit in each region of a log.
func TestScenarioPowerLossAndDamage(t *testing.T) {
	fs, markerFS := vfs.NewCrashableMem(), vfs.NewMem()
	log := openLog(t, newTestConfig(fs, markerFS))
	writeEntries(t, log, 1, 70)
	lastFrame, paths := log.lastFrame, listLogFiles(t, fs)
	require.Len(t, paths, 3)
	openDamagedCopy := func(path string, offset int64, markerFS vfs.FS) (*Log, error) {
		damaged := cloneSyncedData(fs)
		getFileData(t, damaged, path)[offset] ^= 1 << (offset % 8)
		return Open(newTestConfig(damaged, markerFS))
	}

	for index, path := range paths {
		endOffset := lastFrame.offset
		if index < 2 {
			endOffset = log.files[index].getOffset(log.files[index+1].startPosition)
		}
		for offset := int64(0); offset < endOffset; offset += min(1+offset/16, 97) {
			_, err := openDamagedCopy(path, offset, vfs.NewMem())
			require.ErrorIs(t, err, ErrDamaged, "%s, offset %d", path, offset)
		}
	}

	// Only the marker distinguishes a damaged last frame from a torn one.
	for offset := lastFrame.offset; offset < lastFrame.offset+frameHeaderBytes+int64(lastFrame.header.length); offset += 7 {
		_, err := openDamagedCopy(paths[2], offset, markerFS)
		require.ErrorIs(t, err, ErrDamaged)
		truncated, err := openDamagedCopy(paths[2], offset, vfs.NewMem())
		require.NoError(t, err)
		require.Equal(t, PossiblyOld, truncated.GetDiskState())
		require.Len(t, readModel(t, truncated).groups[1].entries, 69)
	}

	// After Close, no frame that holds a change is the last.
	require.NoError(t, log.Close())
	_, err := openDamagedCopy(paths[2], lastFrame.offset+100, vfs.NewMem())
	require.ErrorIs(t, err, ErrDamaged)
}

func TestMissingOrTruncatedFileIsDamage(t *testing.T) {
	fs := vfs.NewCrashableMem()
	requireDiskState(t, Empty, fs, vfs.NewMem(), func(log *Log) { writeEntries(t, log, 1, 100) })
	paths := listLogFiles(t, fs)
	require.Len(t, paths, 4)
	for index, path := range paths {
		damaged := cloneSyncedData(fs)
		data := getFileData(t, damaged, path)
		require.NoError(t, damaged.Remove(path))
		_, err := Open(newTestConfig(damaged, vfs.NewMem()))
		require.ErrorIs(t, err, ErrDamaged, path)

		if index < len(paths)-1 {
			file, err := damaged.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, writeDurably(file, data[:len(data)/2], 0))
			_, err = Open(newTestConfig(damaged, vfs.NewMem()))
			require.ErrorIs(t, err, ErrDamaged, path)
		}
	}
}

func TestUnknownVersionIsNotDamage(t *testing.T) {
	fs := vfs.NewMem()
	requireDiskState(t, Empty, fs, fs, nil)
	header := getFileData(t, fs, listLogFiles(t, fs)[0])[:fileHeaderBytes]
	putFields(header, fileMagic, formatVersion+1)
	putTrailingChecksum(header)
	_, err := Open(newTestConfig(fs, fs))
	require.ErrorIs(t, err, ErrUnsupportedVersion)
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestDamageAfterOpenIsNeverReturnedAsData(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, newTestConfig(fs, fs))
	writeEntries(t, log, 1, 20)
	getFileData(t, fs, listLogFiles(t, fs)[0])[500] ^= 1
	_, err := log.GetGroup(1).Entries(1, 21, math.MaxUint64)
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorIs(t, log.Sync(), ErrDamaged)
}

// FuzzReplay recovers a frame with valid checksums and an arbitrary payload.
func FuzzReplay(f *testing.F) {
	var payload []byte
	for kind := kindEntry; kind <= kindBounds; kind++ {
		change := record{kind: kind, group: 1, index: 1, term: 2, extra: 1, data: []byte("data")}
		payload = appendRecord(payload, &change)
		f.Add(payload)
		f.Add(appendRecord(nil, &change))
	}
	f.Add(appendRecord(nil, &record{kind: kindReset, index: math.MaxUint64}))
	f.Add([]byte("0"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		config := newTestConfig(vfs.NewMem(), vfs.NewMem())
		log := openLog(t, config)
		log.pending.buffer = append(make([]byte, frameHeaderBytes), payload...)
		require.NoError(t, log.Close())
		log, err := Open(config)
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			return
		}
		for _, id := range log.ListGroups() {
			group := log.GetGroup(id)
			first, _ := group.FirstIndex()
			last, _ := group.LastIndex()
			entries, err := group.Entries(first, last+1, math.MaxUint64)
			require.NoError(t, err)
			require.EqualValues(t, last+1-first, len(entries))
		}
	})
}

// FuzzFileContents overwrites part of a log. Recovery must report damage, or
// return the complete log, or a prefix that it does not consider current.
func FuzzFileContents(f *testing.F) {
	f.Add(uint16(0), []byte{1})
	f.Add(uint16(2000), make([]byte, 4096))
	f.Add(uint16(6000), []byte("after the end"))
	f.Fuzz(func(t *testing.T, offset uint16, replacement []byte) {
		fs, markerFS := vfs.NewMem(), vfs.NewMem()
		var expected []modelEntry
		requireDiskState(t, Empty, fs, markerFS, func(log *Log) {
			writeEntries(t, log, 1, 5)
			expected = readModel(t, log).groups[1].entries
		})
		copy(getFileData(t, fs, listLogFiles(t, fs)[0])[offset%8192:], replacement)
		log, err := Open(newTestConfig(fs, markerFS))
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			return
		}
		actual := readModel(t, log).groups[1].entries
		require.Equal(t, expected[:len(actual)], append([]modelEntry{}, actual...))
		require.True(t, len(actual) == len(expected) || log.GetDiskState() != Current)
	})
}
