package scenarios

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// Subscriber records the roots that one consumer received. The test fails if their positions do not
// increase or the consumer ends.
type Subscriber struct {
	cluster *Cluster

	mutex       sync.Mutex
	roots       [][]wire.Root
	receivedAt  []time.Time
	staleShards []uint32
}

// NewSubscriber returns a Subscriber that the caller feeds through RecordRoot.
func (c *Cluster) NewSubscriber() *Subscriber {
	return &Subscriber{cluster: c, roots: make([][]wire.Root, c.ShardCount()), receivedAt: make([]time.Time, c.ShardCount())}
}

// RunInBackground runs consume until the test ends, and fails the test if it returns earlier.
func (c *Cluster) RunInBackground(consume func(context.Context) error) {
	var running sync.WaitGroup
	c.t.Cleanup(running.Wait)
	running.Go(func() {
		if err := consume(c.t.Context()); c.t.Context().Err() == nil {
			c.t.Errorf("the consumer ended: %v", err)
		}
	})
}

// RecordRoot notes the delivery of root.
func (s *Subscriber) RecordRoot(shard uint32, root wire.Root) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.roots[shard]; len(previous) > 0 {
		assert.Positive(s.cluster.t, root.Compare(previous[len(previous)-1].Position), "shard %d: %s follows %s", shard, root, previous[len(previous)-1])
	}
	s.roots[shard], s.receivedAt[shard] = append(s.roots[shard], root), time.Now()
}

// RecordHeartbeat notes the stale shards.
func (s *Subscriber) RecordHeartbeat(staleShards []uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.staleShards = slices.Clone(staleShards)
}

// ListRoots returns the delivered roots of shard, oldest first.
func (s *Subscriber) ListRoots(shard uint32) []wire.Root {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.roots[shard])
}

// IsStale reports whether the last heartbeat named shard.
func (s *Subscriber) IsStale(shard uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.staleShards, shard)
}

// WaitForModel waits until the last delivered roots are the model's, and returns when the last of
// them arrived.
func (s *Subscriber) WaitForModel() (receivedAt time.Time) {
	s.cluster.t.Helper()
	expectedRoots := s.cluster.Model.ComputeRoots()
	WaitUntil(s.cluster.t, Timeout, func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for shard, expected := range expectedRoots {
			if roots := s.roots[shard]; len(roots) == 0 || roots[len(roots)-1].Hash != expected {
				return fmt.Errorf("shard %d: expected root %s, actual %v", shard, expected, roots[max(len(roots)-1, 0):])
			}
		}
		receivedAt = slices.MaxFunc(s.receivedAt, time.Time.Compare)
		return nil
	})
	return receivedAt
}

// VerifyConvergence requires the model's roots within ConvergenceBound of healedAt.
func (s *Subscriber) VerifyConvergence(healedAt time.Time) {
	s.cluster.t.Helper()
	delay := s.WaitForModel().Sub(healedAt)
	s.cluster.t.Logf("the latest roots arrived after %s", max(delay, 0).Round(time.Millisecond))
	assert.LessOrEqual(s.cluster.t, delay, ConvergenceBound)
}

// StartWatch watches every shard through the Go client.
func (c *Cluster) StartWatch(consumer *client.Client) *Subscriber {
	s, priorRoots := c.NewSubscriber(), make([]tree.Hash, c.ShardCount())
	c.RunInBackground(func(ctx context.Context) error {
		return consumer.Watch(ctx, client.WatchOptions{OnHeartbeat: s.RecordHeartbeat}, func(_ context.Context, doorbells []client.Doorbell) error {
			for _, doorbell := range doorbells {
				assert.Equal(c.t, priorRoots[doorbell.Shard], doorbell.PriorRoot, "prior root of shard %d", doorbell.Shard)
				priorRoots[doorbell.Shard] = doorbell.Root
				s.RecordRoot(doorbell.Shard, wire.Root{Position: doorbell.Position, Hash: doorbell.Root})
			}
			return nil
		})
	})
	return s
}

// StartStoreWatch watches every shard through the Store service of one node, and cannot move to another.
func (c *Cluster) StartStoreWatch(address string, options ...grpc.DialOption) *Subscriber {
	subscriber, store := c.NewSubscriber(), rootdiffv1.NewStoreClient(c.Dial(address, options...))
	c.RunInBackground(func(ctx context.Context) error {
		stream, err := store.Watch(ctx, &rootdiffv1.WatchRequest{})
		for err == nil {
			var response *rootdiffv1.WatchResponse
			response, err = stream.Recv()
			for _, doorbell := range response.GetDoorbells() {
				subscriber.RecordRoot(doorbell.Shard, wire.Root{Position: wire.Position{Epoch: doorbell.Epoch, Generation: doorbell.Generation}, Hash: tree.Hash(doorbell.Root)})
			}
			if heartbeat := response.GetHeartbeat(); heartbeat != nil {
				subscriber.RecordHeartbeat(heartbeat.StaleShards)
			}
		}
		return err
	})
	return subscriber
}

// StartFollow keeps a copy of every shard, from cursors and their contents or else from snapshots. It
// records a root once the copy has it, and fails the test on a change that does not fit the copy.
func (c *Cluster) StartFollow(consumer *client.Client, cursors map[uint32]client.Cursor, copies []Contents) *Subscriber {
	s := c.NewSubscriber()
	if copies == nil {
		copies = newModel(c.ShardCount()).shards
	}
	options := client.FollowOptions{LoadCursors: func(context.Context) (map[uint32]client.Cursor, error) { return cursors, nil }}
	c.RunInBackground(func(ctx context.Context) error {
		return consumer.Follow(ctx, options, func(_ context.Context, batch *client.Batch) error {
			if err := copies[batch.Shard].ApplyChanges(batch.Changes); err != nil {
				return client.StopFollow(err)
			}
			if !batch.Done {
				return nil
			}
			if actual := copies[batch.Shard].ComputeRoot(); actual != batch.Root {
				return client.StopFollow(fmt.Errorf("shard %d: expected a copy with root %s, actual %s", batch.Shard, batch.Root, actual))
			}
			s.RecordRoot(batch.Shard, wire.Root{Position: batch.Position, Hash: batch.Root})
			return nil
		})
	})
	return s
}
