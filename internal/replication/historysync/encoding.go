package historysync

import (
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// maxDecodedBytes bounds a page: its limit, plus the one version that exceeds it.
const maxDecodedBytes = 16 << 20

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecodedBytes))
		return decoder
	})
)

func appendRoot(buffer []byte, root history.RootRecord) []byte {
	return append(wire.AppendUvarints(buffer, root.Epoch, root.Generation, root.SupersededMs), root.Hash[:]...)
}

func decodeRoots(data []byte) (roots []history.RootRecord, err error) {
	decoder := wire.NewDecoder(data)
	for decoder.Len() > 0 {
		var root history.RootRecord
		root.Epoch, root.Generation, root.SupersededMs = decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()
		copy(root.Hash[:], decoder.ReadFixed(tree.HashSize))
		roots = append(roots, root)
	}
	return roots, decoder.Err()
}

// appendVersion appends the generation, twice the depth plus 1 for a delete, the key and the value.
func appendVersion(buffer []byte, version *history.Version) []byte {
	tag := 2 * uint64(version.Depth)
	if version.IsDelete {
		tag++
	}
	return wire.AppendBytes(wire.AppendBytes(wire.AppendUvarints(buffer, version.Generation, tag), version.Key), version.Value)
}

func readVersion(decoder *wire.Decoder) (version history.Version) {
	generation, tag := decoder.ReadUvarint(), decoder.ReadUvarint()
	version.Generation, version.Depth, version.IsDelete = generation, uint8(tag/2), tag%2 == 1
	version.Key, version.Value = decoder.ReadBytes(), decoder.ReadBytes()
	return version
}

func isSeedRoot(position wire.Position) bool { return position.Epoch == 0 && position.Generation > 0 }
