package rpc

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReaderYieldsOnlyToAllocateFramesBeyondTheThreshold(t *testing.T) {
	yieldCount := 0
	pool := &receivePool{thresholdBytes: 2 * maxFrameBytes, yield: func() { yieldCount++ }}
	buffers := []*[]byte{pool.Get(maxFrameBytes), pool.Get(maxSmallFrameBytes + 1), pool.Get(maxSmallFrameBytes), pool.Get(maxFrameBytes + 1)}
	require.Zero(t, yieldCount)
	buffers = append(buffers, pool.Get(maxFrameBytes), pool.Get(maxFrameBytes))
	require.Equal(t, 2, yieldCount)
	runtime.KeepAlive(buffers)

	// gRPC drops the unread buffers of a refused stream without Put.
	require.Eventually(t, func() bool {
		runtime.GC()
		return pool.allocatedBytes.Load() == 0
	}, time.Minute, time.Millisecond)
	pool.Get(maxFrameBytes)
	require.Equal(t, 2, yieldCount)
}

func TestReceivePoolReturnsClearedBuffersOfTheRequestedLength(t *testing.T) {
	pool := &receivePool{yield: func() {}}
	for _, length := range []int{maxFrameBytes, maxSmallFrameBytes + 1, maxFrameBytes, maxSmallFrameBytes, maxFrameBytes + 1} {
		buffer := pool.Get(length)
		require.Equal(t, make([]byte, length), *buffer)
		(*buffer)[0], (*buffer)[length-1] = 1, 1
		pool.Put(buffer)
	}
}
