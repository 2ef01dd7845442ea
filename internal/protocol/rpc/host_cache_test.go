package rpc

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestSlowOrFailingNameServerDoesNotBlockDials(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		type answer struct {
			delay     time.Duration
			addresses []string
			err       error
		}
		answers := make(chan answer, 1)
		cache := &hostCache{lookups: map[string]*hostLookup{}, lookUpHost: func(ctx context.Context, _ string) ([]string, error) {
			next := <-answers
			if !wait.Sleep(ctx, next.delay) {
				return nil, ctx.Err()
			}
			return next.addresses, next.err
		}}
		resolveHost := func() []string {
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			addresses, _ := cache.resolveHost(ctx, "node1")
			return addresses
		}
		first, second := []string{"127.0.0.1"}, []string{"127.0.0.2"}

		answers <- answer{delay: 5 * time.Second, addresses: first}
		require.Empty(t, resolveHost())
		time.Sleep(5 * time.Second)
		answers <- answer{delay: 5 * time.Second, err: &net.DNSError{IsTimeout: true}}
		require.Equal(t, first, resolveHost(), "the first lookup outlives its dial")
		time.Sleep(5 * time.Second)
		answers <- answer{err: &net.DNSError{IsTemporary: true}}
		require.Equal(t, first, resolveHost(), "failed lookups keep the addresses")
		answers <- answer{delay: time.Millisecond, addresses: second}
		require.Equal(t, second, resolveHost(), "a prompt answer is used at once")
		answers <- answer{err: &net.DNSError{IsNotFound: true}}
		require.Empty(t, resolveHost(), "a deleted name has no address")
	})
}
