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

func appendFlag(value uint64, flag bool) uint64 {
	if flag {
		return 2*value + 1
	}
	return 2 * value
}

func splitFlag(combined uint64) (value uint64, flag bool) { return combined / 2, combined%2 == 1 }

func appendRoot(buffer []byte, root history.RootRecord) []byte {
	return append(wire.AppendUvarints(buffer, root.Epoch, root.Generation, appendFlag(root.SupersededMs, root.IsExpired)), root.Hash[:]...)
}

func decodeRoots(data []byte) (roots []history.RootRecord, err error) {
	decoder := wire.NewDecoder(data)
	for decoder.Len() > 0 {
		var root history.RootRecord
		root.Epoch, root.Generation = decoder.ReadUvarint(), decoder.ReadUvarint()
		root.SupersededMs, root.IsExpired = splitFlag(decoder.ReadUvarint())
		copy(root.Hash[:], decoder.ReadFixed(tree.HashSize))
		roots = append(roots, root)
	}
	return roots, decoder.Err()
}

func appendVersion(buffer []byte, version *history.Version) []byte {
	buffer = wire.AppendUvarints(buffer, version.Generation, appendFlag(uint64(version.Depth), version.IsDelete))
	return wire.AppendBytes(wire.AppendBytes(buffer, version.Key), version.Value)
}

func readVersion(decoder *wire.Decoder) (version history.Version) {
	version.Generation = decoder.ReadUvarint()
	depth, isDelete := splitFlag(decoder.ReadUvarint())
	version.Depth, version.IsDelete = uint8(depth), isDelete
	version.Key, version.Value = decoder.ReadBytes(), decoder.ReadBytes()
	return version
}
