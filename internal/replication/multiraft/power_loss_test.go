package multiraft

import (
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// cloneAfterPowerLoss is MemFS.CrashClone with a reproducible result. That method draws its random numbers
// in the iteration order of a map, so one seed gives several results once two files have unsynced data.
func cloneAfterPowerLoss(t require.TestingT, source *vfs.MemFS, keptPercent int, random *rand.Rand) *vfs.MemFS {
	const blockBytes = 4096
	clone := source.CrashClone(vfs.CrashCloneCfg{})
	readFile := func(fs vfs.FS, path string) []byte {
		file, err := fs.Open(path)
		require.NoError(t, err)
		defer file.Close()
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		return data
	}
	var mergePath func(path string)
	mergePath = func(path string) {
		_, err := clone.Stat(path)
		isSynced := err == nil
		if !isSynced && random.IntN(100) >= keptPercent {
			return
		}
		info, err := source.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			require.NoError(t, clone.MkdirAll(path, 0o700))
			names, err := source.List(path)
			require.NoError(t, err)
			for _, name := range slices.Sorted(slices.Values(names)) {
				mergePath(source.PathJoin(path, name))
			}
			return
		}
		file, err := clone.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer file.Close()
		data := readFile(source, path)
		for offset := 0; offset < len(data); offset += blockBytes {
			if random.IntN(100) < keptPercent {
				_, err := file.WriteAt(data[offset:min(offset+blockBytes, len(data))], int64(offset))
				require.NoError(t, err)
			}
		}
	}
	mergePath("/")
	return clone.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}
