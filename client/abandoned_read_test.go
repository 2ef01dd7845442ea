package client

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// readFixture is a stream without goroutines.
type readFixture struct {
	*exchange
	lastID uint64
}

func newReadFixture() *readFixture {
	return &readFixture{exchange: &exchange{wake: make(chan struct{}, 1), sentReads: map[uint64]*readCall{}}}
}

func (f *readFixture) queueRead(ctx context.Context) {
	f.lastID++
	f.queuedReads = append(f.queuedReads, &readCall{ctx: ctx, id: f.lastID, nodeID: 1, field: readsField, request: &rootdiffv1.KeyRead{Id: f.lastID}})
}

func (f *readFixture) packRequests(t *testing.T) *rootdiffv1.Requests {
	requests := new(rootdiffv1.Requests)
	require.NoError(t, requests.UnmarshalVTUnsafe(f.packReads(nil, math.MaxInt)))
	return requests
}

func TestAbandonedReadIsDroppedOrCancelledOnce(t *testing.T) {
	f := newReadFixture()
	ctx, cancel := context.WithCancel(t.Context())
	f.queueRead(t.Context())
	f.queueRead(ctx)
	require.Len(t, f.packRequests(t).Reads, 2)
	f.queueRead(ctx)
	cancel()
	require.Empty(t, f.packRequests(t).Reads)
	require.Empty(t, f.queuedReads)

	f.cancelAbandonedReads()
	require.Equal(t, protowire.AppendVarint(nil, 2), f.packRequests(t).CancelledIds)
	f.cancelAbandonedReads()
	require.Empty(t, f.packRequests(t).CancelledIds)
	require.Len(t, f.sentReads, 2, "a silent node must still be noticed")
}

func TestReadsBeyondTheWindowWaitInTheClient(t *testing.T) {
	f := newReadFixture()
	for range maxSentReadCount + 2 {
		f.queueRead(t.Context())
	}
	require.Len(t, f.packRequests(t).Reads, maxSentReadCount)
	ctx, cancel := context.WithCancel(t.Context())
	f.queueRead(ctx)
	cancel()
	f.cancelAbandonedReads()
	require.Len(t, f.queuedReads, 2)

	require.NotNil(t, f.takeSentRead(1))
	require.Len(t, f.wake, 1)
	require.Len(t, f.packRequests(t).Reads, 1)
}
