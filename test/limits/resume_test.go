package limits_test

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// buildResumeRequest follows the longest filter that is not hashed, and returns the request that resumes that follow.
func (f *fixture) buildResumeRequest(shardCount int) *rootdiffv1.FollowRequest {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	prefixes := makeFilter(wire.MaxCursorPrefixBytes / wire.MaxPrefixCount)
	stream, err := rootdiffv1.NewStoreClient(f.connection).Follow(ctx, &rootdiffv1.FollowRequest{Prefixes: prefixes})
	require.NoError(f.t, err)
	cursorsByShard := map[uint32]string{}
	for len(cursorsByShard) < shardCount {
		response, err := stream.Recv()
		require.NoError(f.t, err)
		for _, batch := range response.Batches {
			cursorsByShard[batch.Shard] = batch.Cursor
		}
	}
	cancel()
	f.waitForMetric(budgetMetric, isZero)
	return &rootdiffv1.FollowRequest{Prefixes: prefixes, Cursors: slices.Collect(maps.Values(cursorsByShard))}
}

func TestFollowResumesWithOver8MiBOfCursors(t *testing.T) {
	const shardCount = 512
	f := newFixture(t, shardCount)
	request := f.buildResumeRequest(shardCount)
	form := url.Values{"cursor": request.Cursors}
	for _, prefix := range request.Prefixes {
		form.Add("prefix", string(prefix))
	}
	body := []byte(form.Encode())
	require.Greater(t, len(body), 8<<20)
	require.NoError(t, f.newHTTPRequest(http.MethodPost, "/v1/follow", body, 1)(f.ctx))
	f.waitForMetric(budgetMetric, isZero)
	require.NoError(t, f.newGRPCRequest(rootdiffv1.Store_Follow_FullMethodName, request, 1)(f.ctx))
}

func TestGRPCFollowResumesWithOver16MiBOfCursors(t *testing.T) {
	const shardCount = 768
	f := newFixtureWithMemoryLimit(t, shardCount, 2*memoryLimitBytes)
	sendRequest := f.newGRPCRequest(rootdiffv1.Store_Follow_FullMethodName, f.buildResumeRequest(shardCount), 1)
	knownbug.ExpectFailure(t, "app4-2", sendRequest(f.ctx))
}
