package client

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// dialThrottled connects to address through a proxy that returns at most 128 KiB per second.
func dialThrottled(ctx context.Context, address string) (net.Conn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	server, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	proxy, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		_ = server.Close()
		return nil, err
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, proxy)
	}()
	go func() {
		defer proxy.Close()
		for err := error(nil); err == nil; time.Sleep(8 * time.Millisecond) {
			_, err = io.CopyN(proxy, server, 1<<10)
		}
	}()
	return listener.Accept()
}

func TestPageThatOutlastsTheSilenceLimitArrives(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	putValue(t, fake.newClient(t, Config{}), "key", string(make([]byte, 800<<10)))
	require.NoError(t, fake.newClient(t, Config{Dial: dialThrottled, Timeout: 2 * testTimeout}).Diff(t.Context(), DiffOptions{}, func(page Page) error {
		require.Len(t, page.Changes, 1)
		return nil
	}))
}
