package client

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// dialWithSlowUpload connects to address through a proxy that has a small buffer and forwards at most 128 KiB per second.
func dialWithSlowUpload(ctx context.Context, address string) (net.Conn, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10)
		})
	}}
	listener, err := config.Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	server, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		_ = server.Close()
		return nil, err
	}
	proxy, err := listener.Accept()
	if err != nil {
		_ = server.Close()
		return connection, err
	}
	go func() {
		defer proxy.Close()
		_, _ = io.Copy(proxy, server)
	}()
	go func() {
		defer server.Close()
		for err := error(nil); err == nil; time.Sleep(8 * time.Millisecond) {
			_, err = io.CopyN(server, proxy, 1<<10)
		}
	}()
	return connection, nil
}

func TestWriteWhoseUploadOutlastsTheAttemptTimeoutIsSaved(t *testing.T) {
	t.Parallel()
	client := startFakeCluster(t, 1).newClient(t, Config{Dial: dialWithSlowUpload, Timeout: 3 * testTimeout})
	_, err := client.Put(t.Context(), testKey, make([]byte, wire.MaxValueBytes*3/4))
	require.NoError(t, err)
}
