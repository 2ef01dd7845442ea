package gateway_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// blockedStream is a Watch stream whose flow-control window is exhausted.
type blockedStream struct {
	grpc.ServerStreamingServer[rootdiffv1.WatchResponse]
	ctx context.Context
}

func (s blockedStream) Context() context.Context { return s.ctx }

func (s blockedStream) SendMsg(any) error {
	<-s.ctx.Done()
	return s.ctx.Err()
}

type storeRegistrar struct{ rootdiffv1.StoreServer }

func (r *storeRegistrar) RegisterService(_ *grpc.ServiceDesc, service any) {
	r.StoreServer = service.(rootdiffv1.StoreServer)
}

// pipeListener accepts one connection, which has no buffer.
type pipeListener struct{ connection net.Conn }

func (l *pipeListener) Accept() (net.Conn, error) {
	connection := l.connection
	l.connection = nil
	if connection == nil {
		return nil, net.ErrClosed
	}
	return connection, nil
}
func (*pipeListener) Close() error   { return nil }
func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func testNeverReadingWatcherIsDisconnected(t *testing.T, f *fixture) {
	g, ctx := newGateway(f.client), auth.WithPrincipal(f.ctx, auth.Unrestricted)
	serverEnd, clientEnd := net.Pipe()
	defer clientEnd.Close()
	closed := make(chan struct{})
	server := http.Server{
		Handler: g.Handler(), BaseContext: func(net.Listener) context.Context { return ctx },
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				close(closed)
			}
		},
	}
	require.ErrorIs(t, server.Serve(&pipeListener{serverEnd}), net.ErrClosed)
	_, err := io.WriteString(clientEnd, "GET /v1/watch HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)

	var store storeRegistrar
	g.Register(&store)
	requireCode(t, apierror.SlowSubscriber, store.Watch(&rootdiffv1.WatchRequest{}, blockedStream{ctx: ctx}))
	select {
	case <-closed:
	case <-ctx.Done():
		t.Fatal("the HTTP connection is still open")
	}
}

// blockedScan is a Scan stream that reports its first send, and then blocks.
type blockedScan struct {
	grpc.ServerStreamingServer[rootdiffv1.ScanResponse]
	ctx     context.Context
	onBlock func()
}

func (s blockedScan) Context() context.Context { return s.ctx }

func (s blockedScan) SendMsg(any) error {
	s.onBlock()
	<-s.ctx.Done()
	return s.ctx.Err()
}

func testScansOfAllShardsAreLimited(t *testing.T, f *fixture) {
	const maxScanCount = 32
	f.putValue("slow-scan/1", strings.Repeat("v", 1<<20))
	var store storeRegistrar
	newGateway(f.client).Register(&store)
	ctx := auth.WithPrincipal(f.ctx, auth.Unrestricted)
	scanPrefix := func(ctx context.Context, prefix string, onBlock func()) error {
		return store.Scan(&rootdiffv1.ScanRequest{Prefix: []byte(prefix)}, blockedScan{ctx: ctx, onBlock: onBlock})
	}
	blockedContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var blocked sync.WaitGroup
	for range maxScanCount {
		blocked.Add(1)
		go func() { _ = scanPrefix(blockedContext, "slow-scan/", blocked.Done) }()
	}
	blocked.Wait()
	requireCode(t, apierror.Overloaded, scanPrefix(ctx, "absent/", nil))
	require.NoError(t, scanPrefix(ctx, "{absent}/", nil))
	cancel()
	require.NoError(t, scanPrefix(ctx, "absent/", nil))
}
