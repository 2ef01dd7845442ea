package demo

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/mirror"
)

// consumer follows every shard into a mirror, which checks each diff against its root.
type consumer struct {
	name   string
	mirror mirror.Mirror
	// disconnect ends the connection and returns the error, if any, that had ended it before.
	disconnect func() error
	stopped    chan struct{}
}

func (c *consumer) connect(ctx context.Context, endpoints []string) error {
	source, err := client.New(client.Config{Endpoints: endpoints, ConsumerName: c.name})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var failure error
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		defer source.Close()
		if err := c.mirror.Follow(ctx, source); ctx.Err() == nil {
			failure = fmt.Errorf("consumer %s: %w", c.name, err)
		}
	}()
	c.stopped, c.disconnect = stopped, func() error {
		cancel()
		<-stopped
		return failure
	}
	return nil
}

// waitForRoots waits until the copy is at exactly roots.
func (c *consumer) waitForRoots(ctx context.Context, roots []client.ShardRoot) error {
	for _, root := range roots {
		for state := c.mirror.GetStates()[root.Shard]; state.Position != root.Position || state.Root != root.Root; state = c.mirror.GetStates()[root.Shard] {
			select {
			case <-time.After(time.Millisecond):
			case <-c.stopped:
				if err := c.disconnect(); err != nil {
					return err
				}
				return fmt.Errorf("consumer %s: shard %d is at %s, expected %s: %w", c.name, root.Shard, state.Position, root.Position, ctx.Err())
			}
		}
	}
	return nil
}

// compareRecords checks the copy against the writer's own record.
func (c *consumer) compareRecords(expected map[string][]byte) error {
	recordCount := 0
	for _, state := range c.mirror.GetStates() {
		recordCount += state.RecordCount
	}
	if recordCount != len(expected) {
		return fmt.Errorf("consumer %s: expected %d records, actual %d", c.name, len(expected), recordCount)
	}
	for key, value := range expected {
		if actual, _ := c.mirror.Get(keyspace.LocateKey([]byte(key), shardCount), []byte(key)); !bytes.Equal(actual, value) {
			return fmt.Errorf("consumer %s: key %s: expected %s, actual %s", c.name, key, value, actual)
		}
	}
	return nil
}
