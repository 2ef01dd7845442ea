package placement

import (
	"context"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// errMisdirected lacks IsMisdirected, since it may be passed on to a caller whose own connection is right.
var errMisdirected = apierror.New(apierror.Unavailable, "the node's address leads to another node")

// shortenDeadline returns a context that ends after limit, and early enough to leave the caller of ctx
// time to receive a partial result or the reason for a timeout.
func shortenDeadline(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	if deadline, found := ctx.Deadline(); found {
		remaining := time.Until(deadline)
		limit = min(limit, remaining-min(remaining/4, time.Second))
	}
	return context.WithTimeout(ctx, limit)
}

// callOnce makes one call to the Placement service at address, on a connection that it then closes.
func callOnce[Response any](ctx context.Context, a *Agent, address string, timeout time.Duration, method string, request any) (*Response, error) {
	pool := rpc.NewPool(a.config.DialOptions...)
	defer pool.Close()
	return call[Response](ctx, pool, address, timeout, method, request)
}

// call makes one unary call and returns any error as an *apierror.Error.
func call[Response any](ctx context.Context, pool *rpc.Pool, address string, timeout time.Duration, method string, request any) (*Response, error) {
	connection, err := pool.Get(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	response := new(Response)
	if err := connection.Invoke(ctx, method, request, response); err != nil {
		failure := apierror.Convert(err)
		if failure.IsMisdirected {
			return nil, errMisdirected
		}
		return nil, failure
	}
	return response, nil
}
