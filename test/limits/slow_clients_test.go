package limits_test

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// startPuts sends the requests of count calls on one connection, which stay unfinished as on a slow network.
func (f *fixture) startPuts(count, valueBytes int) (streams []grpc.ClientStream) {
	for range count {
		stream, err := f.connection.NewStream(f.ctx, &grpc.StreamDesc{ClientStreams: true}, rootdiffv1.Store_Put_FullMethodName)
		require.NoError(f.t, err)
		err = stream.SendMsg(&rootdiffv1.PutRequest{Key: []byte("key"), Value: make([]byte, valueBytes)})
		require.True(f.t, err == nil || errors.Is(err, io.EOF), "%v", err) // io.EOF is a refusal.
		streams = append(streams, stream)
	}
	return streams
}

func finishPut(stream grpc.ClientStream) error {
	_ = stream.CloseSend() // RecvMsg returns the error.
	return stream.RecvMsg(&rootdiffv1.WriteResponse{})
}

func TestSlowWritesThatFitTheBudgetAllSucceed(t *testing.T) {
	const callCount, valueBytes = 200, 64 << 10
	f := newFixture(t, 1)
	streams := f.startPuts(callCount, valueBytes)
	f.waitForMetric(stalledMetric, func(stalledBytes int) bool { return stalledBytes >= callCount*valueBytes })
	for _, stream := range streams {
		require.NoError(t, finishPut(stream))
	}
	require.Zero(t, f.readNumber("/metrics", disconnectMetric))
}

func TestSlowWritesAboveTheBudgetAreRefusedWithoutClosingTheConnection(t *testing.T) {
	f := newFixture(t, 1)
	streams := f.startPuts(budgetBytes/wire.MaxValueBytes, wire.MaxValueBytes)
	f.waitForMetric(disconnectMetric, func(evictionCount int) bool { return evictionCount > 0 })
	successCount := 0
	for _, stream := range streams {
		err := finishPut(stream)
		if err == nil {
			successCount++
		} else {
			require.Equal(t, apierror.Overloaded, apierror.Convert(err).Code, "%v", err)
		}
	}
	require.Positive(t, successCount)
}
