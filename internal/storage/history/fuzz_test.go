package history

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

func TestUnknownVersionIsRefused(t *testing.T) {
	description := metadata{Version: runFormatVersion + 1, FirstNumber: 1, End: boundary{Number: 1}}
	_, err := decodeMetadata(description.encode())
	require.ErrorIs(t, err, ErrUnsupportedVersion)
	require.NotErrorIs(t, err, ErrCorrupt)
}

func FuzzDecodeMetadata(f *testing.F) {
	f.Add((&metadata{Version: formatVersion, FirstNumber: 1, End: boundary{Number: 3, IsCheckpoint: true}}).encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeMetadata(encoded); err == nil {
			again, err := decodeMetadata(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}

func FuzzChangeIndex(f *testing.F) {
	h := newHarness(f, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	for range 5 {
		h.writeRandomKeys(10)
		h.publish()
	}
	var groups []byte
	fences := encodeChangeIndex(groupByKey(h.store.active.changeLog), 1, func(group []byte) { groups = append(groups, group...) })
	f.Add(fences, groups, uint32(1), uint32(4))
	f.Fuzz(func(t *testing.T, fences, groups []byte, start, end uint32) {
		source := indexSource{
			number: 1, start: start, end: end, skipCount: new(int), fences: wire.NewDecoder(fences), unread: extent{0, uint32(len(groups))},
			readRecord: func(locator tree.Locator, destination []byte) error {
				_, offset := splitLocator(locator)
				copy(destination, groups[offset:offset+len(destination)])
				return nil
			},
		}
		for {
			if found, err := source.next(new(change)); !found {
				require.True(t, err == nil || errors.Is(err, ErrCorrupt), "%v", err)
				return
			}
		}
	})
}

func FuzzImportFile(f *testing.F) {
	h := newHarness(f, 1, Config{FS: vfs.NewMem()}, smallPolicy)
	h.put("key", "value")
	h.publish()
	h.flush()
	f.Add(h.readFirstFile())
	f.Fuzz(func(t *testing.T, data []byte) {
		environment := newTestEnvironment(t, Config{FS: vfs.NewMem()}, defaultPolicy)
		if importFile(environment, testDirectory, data, len(data)) == nil {
			_, _, err := environment.Open(testDirectory)
			require.NoError(t, err)
		}
	})
}
