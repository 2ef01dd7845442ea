package limits_test

import (
	"context"
	"encoding/binary"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// countAnswers receives answerCount key and page results, and counts them by error code.
func (f *fixture) countAnswers(stream rootdiffv1.Replica_ExchangeClient, answerCount int) map[apierror.Code]int {
	counts := map[apierror.Code]int{}
	for answerCount > 0 {
		responses, err := stream.Recv()
		require.NoError(f.t, err)
		for _, result := range responses.Reads {
			counts[apierror.Code(result.Error.GetCode())]++
		}
		for _, result := range responses.Pages {
			counts[apierror.Code(result.Error.GetCode())]++
		}
		answerCount -= len(responses.Reads) + len(responses.Pages)
	}
	return counts
}

func TestWaitingReadsAreChargedAndHaveNoGoroutines(t *testing.T) {
	const readCount = 50_000
	f := newFixture(t, 1)
	_, err := f.client.Put(f.ctx, []byte("key"), make([]byte, 2000))
	require.NoError(t, err)
	stream := f.requestValues(f.dialGRPC(), "key", readCount)
	// The refusals come on top of the share.
	f.waitForMetric(budgetMetric, func(usedBytes int) bool { return usedBytes > budgetBytes/4+budgetBytes/32 })
	require.Less(t, f.readNumber("/metrics", "go_goroutines"), 1000)
	_, err = f.client.Get(f.ctx, []byte("key"))
	require.NoError(t, err, "another stream with few reads is served")

	counts := f.countAnswers(stream, readCount)
	require.Positive(t, counts[apierror.Overloaded])
	require.Equal(t, readCount, counts[""]+counts[apierror.Overloaded])
	f.waitForMetric(budgetMetric, isZero)
}

func TestCancelledReadsAreNotServed(t *testing.T) {
	const readCount = 4000
	f := newFixture(t, 1)
	key := f.putLargeValues(1)[0]
	keyReads, pageReads, cancellation := new(rootdiffv1.Requests), new(rootdiffv1.Requests), new(rootdiffv1.Requests)
	for id := range uint64(readCount) {
		keyReads.Reads = append(keyReads.Reads, &rootdiffv1.KeyRead{Id: id, Key: []byte(key)})
		pageReads.Pages = append(pageReads.Pages, &rootdiffv1.PageRead{Id: id})
		cancellation.CancelledIds = binary.AppendUvarint(cancellation.CancelledIds, id)
	}
	for name, reads := range map[string]*rootdiffv1.Requests{"keys": keyReads, "pages": pageReads} {
		t.Run(name, func(t *testing.T) {
			f := f.withTest(t)
			stream := f.requestValues(f.dialGRPC(), key, 0)
			require.NoError(t, stream.Send(reads))
			require.NoError(t, stream.Send(cancellation))
			counts := f.countAnswers(stream, readCount)
			require.Less(t, counts[""], readCount/4)
			require.Equal(t, readCount, counts[""]+counts[apierror.Unavailable])
			f.waitForMetric(budgetMetric, isZero)
		})
	}
}

// countingConnection adds what it receives to receivedBytes.
type countingConnection struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func TestGetDoesNotWaitForTheValuesOfCallersThatHaveLeft(t *testing.T) {
	const callerCount = 8000
	f := newFixture(t, 1)
	key := []byte(f.putLargeValues(1)[0])
	var receivedBytes atomic.Int64
	store, err := client.New(client.Config{Endpoints: []string{f.node.GRPCAddress}, Timeout: time.Minute, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return countingConnection{connection, &receivedBytes}, nil
	}})
	require.NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var callers sync.WaitGroup
	var valueCount atomic.Int64
	for range callerCount {
		callers.Go(func() {
			if _, err := store.Get(ctx, key); err != nil || valueCount.Add(1) == 100 {
				cancel()
			}
		})
	}
	callers.Wait()
	_, err = store.Get(f.ctx, []byte("absent"))
	require.ErrorIs(t, err, client.ErrNotFound)
	require.Less(t, receivedBytes.Load()/wire.MaxValueBytes-valueCount.Load(), int64(callerCount/2))
}
