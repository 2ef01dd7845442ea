package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func newDataDisk(t *testing.T) *Disk {
	d := New()
	require.NoError(t, fsync.CreateDirectory(d, DataDirectory))
	return d
}

// createFile syncs the data, and not the directory.
func createFile(t *testing.T, d *Disk, name string, data []byte) vfs.File {
	file, err := d.Create(path.Join(DataDirectory, name), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, errors.Join(err, file.Sync()))
	return file
}

// listOutcomes returns the distinct results of describe after many runs of prepare, each followed by a power loss.
func listOutcomes(t *testing.T, prepare func(*testing.T, *Disk), describe func(*Disk) string) []string {
	outcomes := map[string]bool{}
	virtualtime.RunTest(t, func(t *testing.T) {
		for range 1000 { // The rarest outcome has a probability of 1/32.
			d := newDataDisk(t)
			prepare(t, d)
			d.CutPower()
			outcomes[describe(d)] = true
		}
	})
	return slices.Sorted(maps.Keys(outcomes))
}

func describeFiles(d *Disk) (description string) {
	names, _ := d.ListFiles()
	for _, name := range names {
		data, _ := d.ReadFile(name)
		description += fmt.Sprintf("%s=%s;", name, data)
	}
	return description
}

func TestPowerLossDropsOnlyWhatIsNotSynced(t *testing.T) {
	syncData := func(t *testing.T, d *Disk) { require.NoError(t, fsync.SyncDirectory(d, DataDirectory)) }
	for name, testCase := range map[string]struct {
		prepare  func(*testing.T, *Disk)
		expected []string
	}{
		"entry without a sync": {func(t *testing.T, d *Disk) { createFile(t, d, "a", []byte("1")) }, []string{"", "a=1;"}},
		"entry after the writeback": {func(t *testing.T, d *Disk) {
			createFile(t, d, "a", []byte("1"))
			time.Sleep(writebackDelay + time.Second)
		}, []string{"a=1;"}},
		"append": {func(t *testing.T, d *Disk) {
			file := createFile(t, d, "a", []byte("1"))
			syncData(t, d)
			_, err := file.Write([]byte("23"))
			require.NoError(t, err)
		}, []string{"a=123;", "a=12;", "a=1;"}},
		"replacing rename": {func(t *testing.T, d *Disk) {
			createFile(t, d, "a", []byte("old"))
			syncData(t, d)
			createFile(t, d, "b", []byte("new"))
			require.NoError(t, d.Rename(DataDirectory+"/b", DataDirectory+"/a"))
		}, []string{"a=new;", "a=old;", "a=old;b=new;"}},
		"rename into a new directory": {func(t *testing.T, d *Disk) {
			createFile(t, d, "a", []byte("1"))
			syncData(t, d)
			require.NoError(t, errors.Join(d.MkdirAll(DataDirectory+"/b/c", 0o700), d.Rename(DataDirectory+"/a", DataDirectory+"/b/c/a")))
		}, []string{"a=1;", "b/c/a=1;"}},
	} {
		t.Run(name, func(t *testing.T) {
			assert.Equal(t, testCase.expected, listOutcomes(t, testCase.prepare, describeFiles))
		})
	}
}

func TestPowerLossCanKeepALaterPageOnly(t *testing.T) {
	outcomes := listOutcomes(t, func(t *testing.T, d *Disk) {
		file := createFile(t, d, "a", bytes.Repeat([]byte("o"), 2*pageBytes))
		_, err := file.WriteAt(bytes.Repeat([]byte("n"), 2*pageBytes), 0)
		require.NoError(t, errors.Join(err, fsync.SyncDirectory(d, DataDirectory)))
	}, func(d *Disk) string {
		data, _ := d.ReadFile("a")
		return string([]byte{data[0], data[pageBytes]})
	})
	assert.Equal(t, []string{"nn", "no", "on", "oo"}, outcomes)
}

func TestFaultsAffectTheirOperations(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		d := newDataDisk(t)
		file := createFile(t, d, "a", []byte("1"))
		require.NoError(t, d.SetFault(check.FaultNoSpace, true))
		_, err := file.WriteAt([]byte("2"), 0)
		require.NoError(t, err, "an overwrite needs no space")
		_, err = file.WriteAt([]byte("2"), 1)
		require.ErrorIs(t, err, syscall.ENOSPC)

		require.NoError(t, d.SetFault(check.FaultFailedSync, true))
		require.ErrorIs(t, file.Sync(), syscall.EIO)
		require.NoError(t, file.Sync(), "only one sync fails")
		require.Equal(t, DataDirectory+"/a", d.GetFailedSync())

		require.NoError(t, errors.Join(d.SetFault(check.FaultFailedSync, false), d.SetFault(check.FaultStalledSyncs, true)))
		time.AfterFunc(time.Minute, func() { _ = d.SetFault(check.FaultStalledSyncs, false) })
		startedAt := time.Now()
		require.NoError(t, file.Sync())
		require.Greater(t, time.Since(startedAt), time.Minute)
	})
}

// runRandomOperation returns a description of the result.
func runRandomOperation(filesystem vfs.FS, root string, random *rand.Rand) string {
	drawPath := func() string { return path.Join(root, []string{"a", "b", "d", "d/a", "d/e", "d/e/a"}[random.IntN(6)]) }
	name, other, offset := drawPath(), drawPath(), random.Int64N(8)
	info, err := filesystem.Stat(name)
	isDirectory := err == nil && info.IsDir()
	var result any
	var file vfs.File
	switch choice := random.IntN(9); {
	case choice == 0:
		err = filesystem.MkdirAll(name, 0o700)
	case choice == 1:
		err = filesystem.Remove(name)
	case choice == 2 && !isDirectory:
		err = filesystem.Link(name, other)
	case choice == 3 && (!isDirectory || path.Dir(name) == path.Dir(other)):
		err = filesystem.Rename(name, other)
	case isDirectory:
		var names []string
		names, err = filesystem.List(name)
		result = slices.Sorted(slices.Values(names))
	case choice == 4:
		file, err = filesystem.Create(name, vfs.WriteCategoryUnspecified)
	case choice < 7:
		if file, err = filesystem.OpenReadWrite(name, vfs.WriteCategoryUnspecified); err == nil {
			result, err = file.WriteAt([]byte{byte(choice), 1}, offset)
		}
	default:
		if file, err = filesystem.Open(name); err == nil {
			result, err = io.ReadAll(io.NewSectionReader(file, offset/2, 100))
		}
	}
	if file != nil {
		err = errors.Join(err, file.Close())
	}
	return fmt.Sprint(name[len(root):], other[len(root):], result, err != nil)
}

func TestOperationsMatchTheSystemFilesystem(t *testing.T) {
	root := t.TempDir()
	virtualtime.RunTest(t, func(t *testing.T) {
		d, systemRandom, simulatedRandom := newDataDisk(t), rand.New(rand.NewPCG(1, 2)), rand.New(rand.NewPCG(1, 2))
		for step := range 5000 {
			require.Equal(t, runRandomOperation(vfs.Default, root, systemRandom), runRandomOperation(d, DataDirectory, simulatedRandom), "step %d", step)
		}
	})
}
