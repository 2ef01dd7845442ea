package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowUploadAdvancesUntilItsLastBytes(t *testing.T) {
	const totalBytes, stepBytes = 100 << 10, 4 << 10
	upload := uploadProgress{sentBytes: totalBytes}
	for byteCount := uint64(stepBytes); byteCount < totalBytes; byteCount += stepBytes {
		require.True(t, upload.isPending() && upload.recordAcknowledgedBytes(byteCount, 1), "at %d bytes", byteCount)
	}
	require.False(t, upload.recordAcknowledgedBytes(totalBytes, 1))

	upload.sentBytes += 2 * stepBytes
	require.False(t, upload.isPending(), "small writes are no backlog")
}
