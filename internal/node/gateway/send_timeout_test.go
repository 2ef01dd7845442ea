package gateway

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
)

// pausableConnection stops reading its socket once isPaused is set, until ctx ends.
type pausableConnection struct {
	net.Conn
	ctx      context.Context
	isPaused *atomic.Bool
}

func (c pausableConnection) Read(buffer []byte) (int, error) {
	if c.isPaused.Load() {
		<-c.ctx.Done()
	}
	return c.Conn.Read(buffer)
}

func TestSendTimeoutEndsAnHTTP2ResponseBehindAFullSocket(t *testing.T) {
	t.Parallel()
	const socketBufferBytes = 16 << 10
	var (
		isPaused atomic.Bool
		socket   atomic.Pointer[net.TCPConn]
	)
	budget := admission.NewBudget(admission.BudgetConfig{LimitBytes: 1 << 30, FindConnection: func(_, _ net.Addr) net.Conn { return socket.Load() }})
	result := make(chan error, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		isPaused.Store(request.ProtoMajor == 2)
		call := &httpCall{request: request, response: response, account: budget.OpenAccount(request.Context(), nil)}
		// This is within the client's flow-control window, so only the socket blocks it.
		result <- call.writeWithTimeout(make([]byte, 2<<20), sendPolicy{timeout: time.Second})
	}))
	server.EnableHTTP2 = true
	server.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		socket.Store(connection.(interface{ NetConn() net.Conn }).NetConn().(*net.TCPConn))
		_ = socket.Load().SetWriteBuffer(socketBufferBytes)
		return peer.NewContext(ctx, &peer.Peer{})
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	server.Client().Transport.(*http.Transport).DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		connection, err := net.Dial(network, address)
		if err != nil {
			return nil, err
		}
		return pausableConnection{connection, t.Context(), &isPaused}, connection.(*net.TCPConn).SetReadBuffer(socketBufferBytes)
	}
	go func() {
		response, err := server.Client().Get(server.URL)
		if err == nil {
			<-t.Context().Done()
			_ = response.Body.Close()
		}
	}()
	select {
	case err := <-result:
		require.Error(t, err)
		require.True(t, isPaused.Load())
	case <-time.After(30 * time.Second):
		require.Fail(t, "the write is still blocked")
	}
}
