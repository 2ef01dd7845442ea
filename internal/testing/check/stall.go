package check

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	baselineDuration      = 3 * time.Second
	maxStalledSubscribers = 4
	// stalledWindowBytes is gRPC's smallest flow-control window. blockingDoorbellCount doorbells, of
	// more than 150 bytes each, exceed it together with the server's send buffer of the same size.
	stalledWindowBytes    = 64 << 10
	blockingDoorbellCount = 1200
	// blockedDuration is the documented 5 s after which a blocked subscriber is disconnected, with slack.
	blockedDuration = 7 * time.Second
)

// dialNode connects to one node with the credentials of the run. Calls need the returned context.
func (r *run) dialNode(ctx context.Context, endpoint string) (context.Context, *grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if r.Client.TLS != nil {
		transport = credentials.NewTLS(r.Client.TLS)
		if r.Client.Token != "" {
			ctx = metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+r.Client.Token)
		}
	}
	options := []grpc.DialOption{grpc.WithTransportCredentials(transport), grpc.WithStaticStreamWindowSize(stalledWindowBytes), grpc.WithContextDialer(r.Client.Dial)}
	connection, err := grpc.NewClient("passthrough:///"+endpoint, options...)
	return ctx, connection, err
}

// stallSubscriber opens a watch and a follow stream and reads neither until resume is closed.
func (r *run) stallSubscriber(ctx context.Context, endpoint string, resume <-chan struct{}) (StalledSubscriber, error) {
	subscriber := StalledSubscriber{Endpoint: endpoint}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx, connection, err := r.dialNode(ctx, endpoint)
	if err != nil {
		return subscriber, err
	}
	defer connection.Close()
	store := rootdiffv1.NewStoreClient(connection)
	if _, err := store.Follow(ctx, &rootdiffv1.FollowRequest{Shards: r.shards}); err != nil {
		return subscriber, err
	}
	stream, err := store.Watch(ctx, &rootdiffv1.WatchRequest{Shards: r.shards})
	if err == nil {
		_, err = stream.Recv()
	}
	if err != nil {
		return subscriber, err
	}
	<-resume
	time.AfterFunc(time.Second, cancel)
	for err == nil {
		_, err = stream.Recv()
	}
	if ctx.Err() == nil {
		subscriber.Error = err.Error()
	}
	return subscriber, nil
}

// awaitLargeValues waits for the burst of writes that creates the large keys, and for the writes that
// queued behind it. Their latency is no baseline.
func (r *run) awaitLargeValues(ctx context.Context) {
	if err := retryUntilSuccess(ctx, recoveryTimeout, func(context.Context) error {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		counts := make([]int, len(r.shards))
		for _, write := range r.history.Writes {
			if write.IsPipelined && write.Return != 0 {
				counts[write.Shard]++
			}
		}
		if slices.Min(counts) < 2*largeKeyCount {
			return errors.New("the initial writes did not finish")
		}
		return nil
	}); err != nil {
		r.recordFailure("%v", err)
	}
}

// awaitPipelinedWrites waits for the writes issued before issuedUntil, whose latency the first fault must not affect.
func (r *run) awaitPipelinedWrites(ctx context.Context, issuedUntil time.Duration) {
	r.waitUntil(ctx, r.getTime(), maxStalledLatency, func() bool { // The validator reports a timeout.
		return !slices.ContainsFunc(r.history.Writes, func(write *Write) bool { return write.IsPipelined && write.Call < issuedUntil && write.Return == 0 })
	})
}

// stallSubscribers is the fault-free start of a run. It lasts until a root must have expired, if the
// retention period is short enough for that.
func (r *run) stallSubscribers(ctx context.Context) {
	loadStart := r.getTime()
	r.awaitLargeValues(ctx)
	baselineStart := r.getTime()
	wait.Sleep(ctx, baselineDuration)
	endpoints := r.getEndpoints()
	endpoints = endpoints[:min(len(endpoints), maxStalledSubscribers)]
	r.logProgress("%d subscribers stop reading", len(endpoints))
	stall := Stall{BaselineStart: baselineStart, Start: r.getTime()}
	resume, results := make(chan struct{}), make(chan StalledSubscriber, len(endpoints))
	for _, endpoint := range endpoints {
		go func() {
			subscriber, err := r.stallSubscriber(ctx, endpoint, resume)
			if err != nil {
				r.recordFailure("subscribing at %s: %v", endpoint, err)
			}
			results <- subscriber
		}()
	}
	countDoorbells := func() (count int) {
		r.record(func(h *History) {
			for _, doorbell := range h.Doorbells {
				if doorbell.Watcher < watcherCount {
					count++
				}
			}
		})
		return count / watcherCount
	}
	expectedCount := countDoorbells() + blockingDoorbellCount
	if err := retryUntilSuccess(ctx, recoveryTimeout, func(context.Context) error {
		if countDoorbells() < expectedCount {
			return errors.New("too few doorbells arrived to block a stream")
		}
		return nil
	}); err != nil {
		r.recordFailure("%v", err)
	}
	wait.Sleep(ctx, blockedDuration)
	stall.End = r.getTime()
	close(resume)
	for range endpoints {
		stall.Subscribers = append(stall.Subscribers, <-results)
	}
	r.record(func(h *History) { h.Stall = stall })
	r.awaitPipelinedWrites(ctx, stall.End)
	if delay := r.getTime() - r.FaultsFrom; r.OnFaultWindow != nil && delay > 0 {
		r.FaultsFrom, r.FaultsUntil, r.Duration = r.FaultsFrom+delay, r.FaultsUntil+delay, r.Duration+delay
	}
	if r.FaultsUntil != 0 && stall.End > r.FaultsFrom {
		r.recordFailure("the stall of subscribers lasted until %s, into the fault window; start that later than %s", stall.End, r.FaultsFrom)
	}
	if end := loadStart + getExpiryAge(r.history.Retention) + 2*time.Second; end < r.Duration && r.cluster != nil {
		wait.Sleep(ctx, end-r.getTime())
		r.awaitFaultFreeTime(ctx, loadStart, end-loadStart)
	}
}

// awaitFaultFreeTime waits, for at most recoveryTimeout, until duration has passed since start outside of host stalls.
// It delays the end of the run by that wait.
func (r *run) awaitFaultFreeTime(ctx context.Context, start, duration time.Duration) {
	for deadline := r.getTime() + recoveryTimeout; r.getTime() < deadline; {
		var remaining time.Duration
		r.record(func(h *History) {
			r.updateHostStalls()
			remaining = duration - h.measureFaultFreeTime(start, r.getTime())
		})
		sleepStart := r.getTime()
		if remaining <= 0 || !wait.Sleep(ctx, max(remaining, pollInterval)) {
			return
		}
		r.Duration += r.getTime() - sleepStart
	}
}
