package rootdiffdriver

import (
	"context"

	"github.com/fourwinds-freight/rootdiff/client"
)

// This file holds every use of client options that the first release lacks, so that
// scripts/build-release-bench.sh can build the workloads against that release by leaving it out.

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
