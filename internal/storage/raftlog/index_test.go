package raftlog

import (
	"math"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// writeIndexedLog returns the paths of the indexes of a closed log with 3,000 entries.
func writeIndexedLog(t *testing.T, fs, markerFS vfs.FS) (indexPaths []string) {
	config := newTestConfig(fs, markerFS)
	config.MaxFileBytes, config.RetentionBytes = 8<<10, 32<<10
	log := openLog(t, config)
	for range 300 {
		writeEntries(t, log, 1, 10)
	}
	require.NoError(t, log.Close())
	names, err := fs.List(config.Directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, indexSuffix) {
			indexPaths = append(indexPaths, fs.PathJoin(config.Directory, name))
		}
	}
	require.Greater(t, len(indexPaths), 5)
	return indexPaths
}

func TestIndexReplacesTheReadOfItsFile(t *testing.T) {
	fs, markerFS := vfs.NewMem(), vfs.NewMem()
	paths := writeIndexedLog(t, fs, markerFS)
	readEntries := func() (entries any, firstFileReadCount int) {
		log := openLog(t, newTestConfig(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && operation.Path == strings.TrimSuffix(paths[0], indexSuffix)+logSuffix {
				firstFileReadCount++
			}
			return nil
		})), markerFS))
		defer log.Close()
		require.Equal(t, Current, log.GetDiskState())
		count := firstFileReadCount
		entries, err := log.GetGroup(1).Entries(1, 3001, math.MaxUint64)
		require.NoError(t, err)
		return entries, count
	}
	expected, readCount := readEntries()
	require.Equal(t, 2, readCount, "expected reads of the file's header and of its last frame's")

	for _, path := range paths {
		data, err := fs.UnsafeGetFileDataBuffer(path)
		require.NoError(t, err)
		data[len(data)/2] ^= 1
	}
	actual, _ := readEntries()
	require.Equal(t, expected, actual)
}

func TestDamageInAnIndexedFileIsFoundByTheNextStart(t *testing.T) {
	fs, markerFS := vfs.NewMem(), vfs.NewMem()
	paths := writeIndexedLog(t, fs, markerFS)
	data, err := fs.UnsafeGetFileDataBuffer(strings.TrimSuffix(paths[1], indexSuffix) + logSuffix)
	require.NoError(t, err)
	clear(data[2000:4000])

	log := openLog(t, newTestConfig(fs, markerFS))
	_, err = log.GetGroup(1).Entries(1, 3001, math.MaxUint64)
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorIs(t, log.Close(), ErrDamaged)
	_, err = Open(newTestConfig(fs, markerFS))
	require.ErrorIs(t, err, ErrDamaged)
}

func TestVerifyFileFindsDamageThatNothingReads(t *testing.T) {
	fs, markerFS := vfs.NewMem(), vfs.NewMem()
	paths := writeIndexedLog(t, fs, markerFS)
	log := openLog(t, newTestConfig(fs, markerFS))
	verifyFiles := func() (err error) {
		for number := uint64(0); ; {
			number, err = log.VerifyFile(number + 1)
			if number == 0 || err != nil {
				return err
			}
		}
	}
	require.NoError(t, verifyFiles())
	data, err := fs.UnsafeGetFileDataBuffer(strings.TrimSuffix(paths[1], indexSuffix) + logSuffix)
	require.NoError(t, err)
	data[3000] ^= 1
	require.ErrorIs(t, verifyFiles(), ErrDamaged)
	require.ErrorIs(t, log.Close(), ErrDamaged)
	_, err = Open(newTestConfig(fs, markerFS))
	require.ErrorIs(t, err, ErrDamaged)
}

func TestFileThatBypassesThePageCacheIsIndexedWithoutReads(t *testing.T) {
	fs, markerFS := vfs.NewMem(), vfs.NewMem()
	readCount := 0
	countingFS := errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount++
		}
		return nil
	}))
	paths := writeIndexedLog(t, countingFS, markerFS)
	require.Zero(t, readCount)

	log := openLog(t, newTestConfig(fs, markerFS))
	for _, file := range log.files[:len(paths)] {
		expected, err := file.takeIndex()
		require.NoError(t, err)
		actual, err := fs.UnsafeGetFileDataBuffer(log.getPath(file.number, indexSuffix))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
