package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/connectivity"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

func TestSlowUploadAdvancesUntilItsLastBytes(t *testing.T) {
	const totalBytes, stepBytes = 100 << 10, 4 << 10
	upload := uploadProgress{sentBytes: totalBytes}
	for byteCount := uint64(stepBytes); byteCount < totalBytes; byteCount += stepBytes {
		socketBacklogBytes := totalBytes - byteCount
		if socketBacklogBytes < minBacklogBytes {
			socketBacklogBytes = 0
		}
		require.True(t, upload.isPending() && upload.recordAcknowledgedBytes(byteCount, socketBacklogBytes, 1), "at %d bytes", byteCount)
	}
	require.False(t, upload.recordAcknowledgedBytes(totalBytes, 0, 1))

	upload.sentBytes += 2 * stepBytes
	require.False(t, upload.isPending(), "small writes are no backlog")
}

func TestSilentRequestLeavesTheConnectionOfAnAdvancingUpload(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 1).newClient(t, Config{})
		cluster, err := client.getCluster(t.Context())
		require.NoError(t, err)
		leader := cluster.getNode(1)
		connection, err := client.pool.Get(leader.address)
		require.NoError(t, err)
		connection.Connect()
		waitUntil(t, "the connection is ready and silent", func() bool {
			return connection.GetState() == connectivity.Ready && !rpc.HasReceivedWithin(client.pool.GetSocket(leader.address), exchangeSilenceTicks*monitorInterval)
		})

		advancedAt := getMonotonicTime() + time.Hour
		leader.uploadAdvancedAt.Store(int64(advancedAt))
		require.True(t, cluster.isUploadingTo(leader.address, advancedAt+(exchangeSilenceTicks-1)*monitorInterval-1))
		require.False(t, cluster.isUploadingTo(leader.address, advancedAt+exchangeSilenceTicks*monitorInterval))
		client.resetSilentConnection(leader.address, connection)
		current, err := client.pool.Get(leader.address)
		require.NoError(t, err)
		require.Same(t, connection, current)
	})
}

func TestPauseOfTheProcessDoesNotEndAnUpload(t *testing.T) {
	stream, uploading := &exchange{sentWrites: make([]sentWrites, 1), upload: uploadProgress{sentBytes: 1 << 20}}, new(node)
	uploading.exchanges[writeLane] = stream
	require.False(t, uploading.isUploading(time.Minute), "the upload has never advanced")
	require.True(t, stream.upload.recordAcknowledgedBytes(minBacklogBytes, minBacklogBytes, 1))
	uploading.uploadAdvancedAt.Store(1)
	stream.silence.TickCount = 1
	require.True(t, uploading.isUploading(time.Minute))
	stream.silence.TickCount = exchangeSilenceTicks
	require.False(t, uploading.isUploading(time.Minute))
}

func TestAcknowledgedReadsAreNoProgressOfBlockedWrites(t *testing.T) {
	upload := uploadProgress{sentBytes: 8 << 20}
	require.False(t, upload.recordAcknowledgedBytes(4<<20, 0, 1))
	require.False(t, upload.recordAcknowledgedBytes(4<<20+minUploadStepBytes, 0, 2))
	require.Zero(t, upload.advancedAt)
}
