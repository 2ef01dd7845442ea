package shard

import (
	"encoding/binary"
	"testing"

	"github.com/minio/minlz"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestEntryThatDeclaresMoreThanABlockAllocatesNothing(t *testing.T) {
	// A block that starts with a length instead of 0 has the Snappy format.
	entry := binary.AppendUvarint([]byte{wire.LatestFormatVersion, flagCompressed, 0, 0}, 2*minlz.MaxBlockSize)
	var buffer []byte
	_, _, err := decodeEntry(append(entry, 0), &buffer, nil)
	require.ErrorIs(t, err, minlz.ErrCorrupt)
	require.Zero(t, cap(buffer))
}
