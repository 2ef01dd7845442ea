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
