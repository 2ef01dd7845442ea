package rootdiffdriver

import (
	"context"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// connection adapts a client to bench.Connection.
type connection struct {
	*client.Client
	options bench.ConnectOptions
}

func (c connection) SwapAsync(ctx context.Context, key, previousValue, value []byte, done func(client.WriteResult, error)) error {
	return c.PutAsync(ctx, key, value, done, client.IfValueHash(tree.HashValue(previousValue)))
}

func (c connection) Watch(ctx context.Context, options client.WatchOptions, handler func(context.Context, []client.Doorbell) error) error {
	options.ReuseDoorbells = true
	return c.Client.Watch(ctx, options, handler)
}

func (c connection) Follow(ctx context.Context, options client.FollowOptions, handler func(context.Context, *client.Batch) error) error {
	options.ReuseBytes = true
	if c.options.Group != "" {
		options.Group, options.Shards = c.options.Group, nil
	}
	return c.Client.Follow(ctx, options, handler)
}

func (s *store) HasGroups() bool { return true }
