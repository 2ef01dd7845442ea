package interfaces

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
)

// Each followSnapshot follows a cluster of one shard until it has caught up, and returns the number of changes.

func (c clientCaller) followSnapshot(ctx context.Context) (changeCount int, err error) {
	err = c.client.Follow(ctx, client.FollowOptions{}, func(_ context.Context, batch *client.Batch) error {
		changeCount += len(batch.Changes)
		if batch.CaughtUp {
			return client.StopFollow(nil)
		}
		return nil
	})
	return changeCount, err
}

func (c grpcCaller) followSnapshot(ctx context.Context) (changeCount int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.store.Follow(ctx, &rootdiffv1.FollowRequest{UseColumns: c.useColumns})
	var changes []client.Change
	for err == nil {
		var response *rootdiffv1.FollowResponse
		response, err = stream.Recv()
		for _, batch := range response.GetBatches() {
			if c.useColumns {
				changes = splitColumns(changes[:0], batch.ChangeColumns)
			}
			changeCount += len(batch.Changes) + len(changes)
			if batch.CaughtUp {
				return changeCount, nil
			}
		}
	}
	return 0, err
}

var errCaughtUp = errors.New("the follower has caught up")

// countFollowedChanges returns errCaughtUp after the line of a batch with caught_up. Values hold no unescaped quote.
func (o *outputReader) countFollowedChanges(source io.Reader) error {
	const maxLineBytes = 16 << 20
	lines := bufio.NewScanner(source)
	for lines.Buffer(make([]byte, 1<<20), maxLineBytes); lines.Scan(); {
		line := lines.Bytes()
		o.keyLineCount += bytes.Count(line, []byte(`kind":"`))
		if bytes.Contains(line[:min(len(line), 1<<10)], []byte(`caught_up":true`)) {
			return errCaughtUp
		}
	}
	return errors.Join(lines.Err(), io.ErrUnexpectedEOF)
}

func (o *outputReader) getFollowResult(err error) (int, error) {
	if errors.Is(err, errCaughtUp) {
		return o.keyLineCount, nil
	}
	return 0, err
}

func (c httpCaller) followSnapshot(ctx context.Context) (int, error) {
	var output outputReader
	return output.getFollowResult(c.sendRequest(ctx, http.MethodGet, "/v1/follow", nil, output.countFollowedChanges))
}

func (c commandCaller) followSnapshot(ctx context.Context) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var output outputReader
	return output.getFollowResult(c.runCommand(ctx, nil, func(source io.Reader) error {
		defer cancel()
		return output.countFollowedChanges(source)
	}, "follow"))
}
