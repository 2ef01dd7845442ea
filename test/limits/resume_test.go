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
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// buildResumeRequest follows the longest filter that an earlier release did not hash, and returns the request that resumes that follow.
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
	for index, cursor := range request.Cursors {
		info, err := client.ParseCursor(client.Cursor(cursor))
		require.NoError(t, err)
		info.Prefixes, info.ArePrefixesHashed = request.Prefixes, false // As in an earlier release.
		request.Cursors[index] = string(info.GetCursor())
	}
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

func TestFollowResumesWithTheLongestFilter(t *testing.T) {
	const shardCount = 768
	f := newFixtureWithMemoryLimit(t, shardCount, 2*memoryLimitBytes)
	request := f.buildResumeRequest(shardCount)
	require.Less(t, len(request.Cursors[0]), 128)
	require.NoError(t, f.newGRPCRequest(rootdiffv1.Store_Follow_FullMethodName, request, 1)(f.ctx))
}
