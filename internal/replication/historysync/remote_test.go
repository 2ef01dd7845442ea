package historysync

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// streamObserver sends one part of a file, and reports the end of the stream.
type streamObserver struct {
	peerpb.UnimplementedHistoryServer
	hasEnded atomic.Bool
}

func (o *streamObserver) Read(stream peerpb.History_ReadServer) error {
	err := stream.Send(&peerpb.HistoryAnswer{HasContinuation: true})
	<-stream.Context().Done()
	o.hasEnded.Store(true)
	return err
}

func TestReceiverWithAFullDiskReleasesItsSource(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, observer := grpc.NewServer(), &streamObserver{}
	peerpb.RegisterHistoryServer(server, observer)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	var isDiskExhausted atomic.Bool
	peers := &Peers{
		ClusterID: make([]byte, 16), Pool: rpc.NewPool(), ObserveBytes: func(int) {}, IsDiskExhausted: isDiskExhausted.Load,
		ResolveAddress: func(uint32) (string, bool) { return listener.Addr().String(), true },
	}
	defer peers.Pool.Close()
	err = peers.NewSource(2, 0).Query(t.Context(), &peerpb.HistoryQuery{Kind: peerpb.HistoryQuery_KIND_FILE_CONTENTS}, func(*peerpb.HistoryAnswer) error {
		isDiskExhausted.Store(true)
		require.Eventually(t, observer.hasEnded.Load, 20*time.Second, 10*time.Millisecond)
		return nil
	})
	require.Error(t, err)
	require.True(t, observer.hasEnded.Load())
}
