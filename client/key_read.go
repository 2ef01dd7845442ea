package client

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// keyRead holds all that one get needs, and is reused, since allocating those parts was a third of a get's cost.
// It is also the context of its call, which ends with the timeout.
type keyRead struct {
	context.Context
	call    readCall
	request rootdiffv1.KeyRead
	// ended receives true when call is done, and false at the timeout.
	ended       chan bool
	onDone      func()
	timer       *time.Timer
	isAbandoned atomic.Bool
}

func newKeyRead() *keyRead {
	r := &keyRead{ended: make(chan bool, 2)}
	r.onDone = func() { r.ended <- true }
	r.timer = time.AfterFunc(time.Hour, func() { r.ended <- false })
	return r
}

// Err implements context.Context for the retries, which only poll it.
func (r *keyRead) Err() error {
	if r.isAbandoned.Load() {
		return context.Canceled
	}
	return nil
}

func (c *Client) readKey(ctx context.Context, key []byte, withProof bool) (*cluster, *rootdiffv1.KeyReadResult, error) {
	if err := wire.ValidateKey(key); err != nil {
		return nil, nil, err
	}
	startedAt := getMonotonicTime()
	cluster, err := c.getCluster(ctx)
	if err != nil {
		return nil, nil, err
	}
	r, _ := cluster.keyReads.Get().(*keyRead)
	if r == nil {
		r = newKeyRead()
	}
	r.Context = ctx
	r.call = readCall{cluster: cluster, ctx: r, id: cluster.lastRequestID.Add(1), shard: keyspace.LocateKey(key, cluster.shardCount), field: readsField, onDone: r.onDone}
	// The key is copied because the request may outlive a call that timed out.
	r.request.Id, r.request.Key, r.request.WithProof = r.call.id, append(r.request.Key[:0], key...), withProof
	// A context's own deadline ends the wait below.
	timeout := time.Duration(math.MaxInt64)
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		timeout = c.config.Timeout - (getMonotonicTime() - startedAt)
	}
	r.timer.Reset(timeout)
	r.call.start(&r.request)
	isDone, cause := false, context.DeadlineExceeded
	select {
	case isDone = <-r.ended:
	case <-ctx.Done():
		cause = ctx.Err()
	}
	isTimerStopped := r.timer.Stop()
	if !isDone {
		r.isAbandoned.Store(true)
		return nil, nil, r.call.newTimeoutError(cause)
	}
	result, err := getReadResult[*rootdiffv1.KeyReadResult](&r.call)
	if isTimerStopped {
		r.Context, r.call.result, r.call.buffer = nil, nil, nil
		cluster.keyReads.Put(r)
	}
	return cluster, result, err
}
