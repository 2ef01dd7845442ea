package limits_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// makeFilter returns the most prefixes that a request may have, in key order.
func makeFilter(prefixBytes int) (prefixes [][]byte) {
	random := rand.NewChaCha8([32]byte{})
	for range wire.MaxPrefixCount {
		data := make([]byte, prefixBytes/2)
		_, _ = random.Read(data)
		prefixes = append(prefixes, hex.AppendEncode(nil, data))
	}
	slices.SortFunc(prefixes, bytes.Compare)
	return prefixes
}

// The connection has gRPC's default limit of 4 MiB per message.
func TestFollowWithTheLongestFilterAndChangeFitsInAMessage(t *testing.T) {
	for name, request := range map[string]*rootdiffv1.FollowRequest{
		"OwnCursors": {Prefixes: makeFilter(wire.MaxKeyBytes), OldValues: true},
		// A group's filter is limited by the size of its cursors.
		"Group": {Prefixes: makeFilter(3068), OldValues: true, Group: "group"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			var cursor string
			for round, character := range []byte("abc") {
				_, err := f.client.Put(f.ctx, append(slices.Clone(request.Prefixes[0]), make([]byte, wire.MaxKeyBytes-len(request.Prefixes[0]))...), bytes.Repeat([]byte{character}, wire.MaxValueBytes))
				require.NoError(t, err)
				ctx, cancel := context.WithCancel(f.ctx)
				stream, err := rootdiffv1.NewStoreClient(f.connection).Follow(ctx, request)
				require.NoError(t, err)
				var batch *rootdiffv1.ChangeBatch
				for len(batch.GetChanges()) == 0 {
					response, err := stream.Recv()
					require.NoError(t, err)
					for _, next := range response.Batches {
						batch = next
					}
				}
				require.Equal(t, character, batch.Changes[0].Value[0])
				require.Len(t, batch.Changes[0].OldValue, min(round, 1)*wire.MaxValueBytes)
				if request.Group == "" {
					require.Equal(t, cursor, batch.PreviousCursor)
					cursor, request.Cursors = batch.Cursor, []string{batch.Cursor}
				} else {
					require.NoError(t, f.client.ConfirmCursors(f.ctx, client.Confirmation{Group: request.Group, Prefixes: request.Prefixes, Cursors: []client.Cursor{client.Cursor(batch.Cursor)}}))
				}
				cancel()
			}
		})
	}
}

func TestGroupMembersAreChargedForTheirOwnShardsOnly(t *testing.T) {
	const shardCount, memberCount = 64, 40
	f := newFixture(t, shardCount)
	for range memberCount {
		stream, err := rootdiffv1.NewStoreClient(f.connection).Follow(f.ctx, &rootdiffv1.FollowRequest{Prefixes: makeFilter(40), Group: "group"})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.NoError(t, err)
		go func() {
			for err == nil {
				_, err = stream.Recv()
			}
		}()
	}
}

func TestCursorOfRangesHashesALongFilter(t *testing.T) {
	f := newFixture(t, 1)
	stream, err := rootdiffv1.NewStoreClient(f.connection).ReadRanges(f.ctx, &rootdiffv1.ReadRangesRequest{Prefixes: makeFilter(100), Ranges: []*rootdiffv1.KeyRange{{}}})
	require.NoError(t, err)
	response, err := stream.Recv()
	require.NoError(t, err)
	require.NotEmpty(t, response.Root.GetCursor())
	require.Less(t, len(response.Root.GetCursor()), 8<<10)
}

func TestCursorOfALongFilterAllowsOnlyNarrowerFilters(t *testing.T) {
	f, filter := newFixture(t, 1), makeFilter(100)
	var cursor client.Cursor
	require.NoError(t, f.client.Diff(f.ctx, client.DiffOptions{Prefixes: filter}, func(page client.Page) error {
		cursor = page.Cursor
		return nil
	}))
	require.Less(t, len(cursor), 128)
	// A cursor of an earlier release has the size and the hash of each prefix.
	info, err := client.ParseCursor(cursor)
	require.NoError(t, err)
	info.Prefixes = nil
	for _, prefix := range filter {
		hash := sha256.Sum256(prefix)
		info.Prefixes = append(info.Prefixes, append([]byte{0, byte(len(prefix))}, hash[:16]...))
	}
	extendPrefix := func(index int, suffix string) []byte { return append(slices.Clone(filter[index]), suffix...) }
	for name, testCase := range map[string]struct {
		prefixes  [][]byte
		isAllowed bool
	}{
		"Same":       {filter, true},
		"Subset":     {[][]byte{filter[255], filter[0], filter[17]}, true},
		"Longer":     {[][]byte{extendPrefix(3, "a"), extendPrefix(3, "b"), filter[4]}, true},
		"Shorter":    {[][]byte{filter[3][:99]}, false},
		"OneForeign": {append(slices.Clone(filter[1:]), []byte("other")), false},
		"AllKeys":    {nil, false},
		"EmptyOne":   {[][]byte{filter[0], {}}, false},
	} {
		requireResult := func(options client.DiffOptions, isAllowed bool) {
			options.Prefixes = testCase.prefixes
			if err := f.client.Diff(f.ctx, options, func(client.Page) error { return nil }); isAllowed {
				require.NoError(t, err, name)
			} else {
				require.ErrorIs(t, err, client.ErrInvalidArgument, name)
			}
		}
		requireResult(client.DiffOptions{From: info.GetCursor()}, testCase.isAllowed)
		requireResult(client.DiffOptions{From: cursor, FormerPrefixes: filter}, testCase.isAllowed)
		requireResult(client.DiffOptions{From: cursor}, name == "Same")
		requireResult(client.DiffOptions{From: cursor, FormerPrefixes: [][]byte{{}}}, name == "Same")
		requireResult(client.DiffOptions{From: cursor, FormerPrefixes: testCase.prefixes}, name == "Same")
		if testCase.isAllowed {
			follow := &rootdiffv1.FollowRequest{Cursors: []string{string(cursor)}, Prefixes: testCase.prefixes, FormerPrefixes: filter}
			require.NoError(t, f.newGRPCRequest(rootdiffv1.Store_Follow_FullMethodName, follow, 1)(f.ctx), name)
			query := url.Values{"from": {string(cursor)}, "prefix": {string(testCase.prefixes[0])}}
			for _, prefix := range filter {
				query.Add("former_prefix", string(prefix))
			}
			require.NoError(t, f.newHTTPRequest(http.MethodGet, "/v1/shards/0/diff?"+query.Encode(), nil, 1)(f.ctx), name)
		}
	}
}

func TestFollowOfTheLongestFilterHoldsWhatItIsCharged(t *testing.T) {
	const shardCount = 128
	f := newFixture(t, shardCount)
	readLiveHeapBytes := func() int { return f.readNumber("/debug/pprof/heap?gc=1&debug=1", "# HeapAlloc =") }
	initialBytes := readLiveHeapBytes()
	stream, err := rootdiffv1.NewStoreClient(f.connection).Follow(f.ctx, &rootdiffv1.FollowRequest{Prefixes: makeFilter(wire.MaxKeyBytes)})
	require.NoError(t, err)
	for batchCount := 0; batchCount < shardCount; {
		response, err := stream.Recv()
		require.NoError(t, err)
		batchCount += len(response.Batches)
	}
	require.Greater(t, f.readNumber("/metrics", budgetMetric), 2<<20)
	require.Less(t, readLiveHeapBytes()-initialBytes, budgetBytes)
}

func TestRequestsWithTheLongestFilterStayWithinTheMemoryLimit(t *testing.T) {
	const callerCount = 200
	f, filter := newFixture(t, 4), makeFilter(wire.MaxKeyBytes)
	form := url.Values{}
	for _, prefix := range filter {
		form.Add("prefix", string(prefix))
	}
	query := url.Values{"prefix": form["prefix"][:250]}.Encode() // The headers have at most 1 MiB.
	for name, sendRequest := range map[string]func(context.Context) error{
		"Diff/gRPC":       f.newGRPCRequest(rootdiffv1.Store_Diff_FullMethodName, &rootdiffv1.DiffRequest{Prefixes: filter}, 1),
		"Follow/gRPC":     f.newGRPCRequest(rootdiffv1.Store_Follow_FullMethodName, &rootdiffv1.FollowRequest{Prefixes: filter}, 1),
		"ReadRanges/gRPC": f.newGRPCRequest(rootdiffv1.Store_ReadRanges_FullMethodName, &rootdiffv1.ReadRangesRequest{Prefixes: filter, Ranges: []*rootdiffv1.KeyRange{{}}}, 1),
		"Follow/HTTP":     f.newHTTPRequest(http.MethodPost, "/v1/follow", []byte(form.Encode()), 1),
	} {
		t.Run(name, func(t *testing.T) { f.withTest(t).requireBoundedMemory(callerCount, sendRequest) })
	}
	// Only two such headers fit in this budget at once.
	t.Run("Diff/HTTP", func(t *testing.T) {
		f.withTest(t).requireBoundedMemory(2, f.newHTTPRequest(http.MethodGet, "/v1/shards/0/diff?"+query, nil, 1))
	})
}
