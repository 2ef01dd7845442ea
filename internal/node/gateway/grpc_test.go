package gateway_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/tree"
)

func requireCode(t *testing.T, expected apierror.Code, err error) {
	t.Helper()
	require.Error(t, err)
	require.Equal(t, expected, apierror.Convert(err).Code, err)
}

func receiveAll[Message any](stream grpc.ServerStreamingClient[Message], err error) (messages []*Message, _ error) {
	for err == nil {
		var message *Message
		message, err = stream.Recv()
		if err == nil {
			messages = append(messages, message)
		}
	}
	if errors.Is(err, io.EOF) {
		return messages, nil
	}
	return messages, err
}

func testGRPCRecords(t *testing.T, f *fixture) {
	key := []byte("grpc/record")
	absent := &rootdiffv1.Condition{Kind: &rootdiffv1.Condition_Absent{Absent: true}}
	written, err := f.store.Put(f.ctx, &rootdiffv1.PutRequest{Key: key, Value: []byte("1"), Condition: absent})
	require.NoError(t, err)
	_, err = f.store.Put(f.ctx, &rootdiffv1.PutRequest{Key: key, Condition: absent})
	requireCode(t, apierror.ConditionFailed, err)
	_, err = f.store.Put(f.ctx, &rootdiffv1.PutRequest{Key: key, Condition: &rootdiffv1.Condition{Kind: &rootdiffv1.Condition_Absent{}}})
	requireCode(t, apierror.InvalidArgument, err)
	_, err = f.store.Batch(f.ctx, &rootdiffv1.BatchRequest{Operations: []*rootdiffv1.Operation{{Key: key}}})
	requireCode(t, apierror.InvalidArgument, err)

	read, err := f.store.Get(f.ctx, &rootdiffv1.GetRequest{Key: key, WithProof: true})
	require.NoError(t, err)
	valueHash, _, err := tree.VerifyProof(tree.Hash(read.Root.Root), key, read.Proof)
	require.NoError(t, err)
	require.Equal(t, tree.HashValue([]byte("1")), valueHash)
	located, err := f.store.Locate(f.ctx, &rootdiffv1.LocateRequest{Key: key})
	require.NoError(t, err)
	listed, err := f.store.ListShards(f.ctx, &rootdiffv1.ListShardsRequest{Shards: []uint32{located.Shard}})
	require.NoError(t, err)
	require.Equal(t, written.Generation, listed.Shards[0].Generation)

	_, err = f.store.Delete(f.ctx, &rootdiffv1.DeleteRequest{Key: key, Condition: &rootdiffv1.Condition{Kind: &rootdiffv1.Condition_ValueHash{ValueHash: read.ValueHash}}})
	require.NoError(t, err)
	_, err = f.store.Get(f.ctx, &rootdiffv1.GetRequest{Key: key})
	requireCode(t, apierror.NotFound, err)
}

// testGRPCStreams uses the largest values, with old values, so that every stream must split by bytes.
func testGRPCStreams(t *testing.T, f *fixture) {
	const keyCount = 6
	prefixes := [][]byte{[]byte("{streams}")}
	putValues := func(character string) (shard uint32) {
		for index := range keyCount {
			shard = f.putValue(fmt.Sprint("{streams}", index), strings.Repeat(character, 1<<20))
		}
		return shard
	}
	shard := putValues("a")
	before := f.getShardRoot(shard)["cursor"].(string)
	putValues("b")

	scanned, err := receiveAll(f.store.Scan(f.ctx, &rootdiffv1.ScanRequest{Prefix: prefixes[0]}))
	require.NoError(t, err)
	require.Len(t, scanned, keyCount)

	pages, err := receiveAll(f.store.Diff(f.ctx, &rootdiffv1.DiffRequest{Shard: shard, From: before, Prefixes: prefixes, OldValues: true}))
	require.NoError(t, err)
	var summary string
	summarize := func(changes []*rootdiffv1.Change) {
		for _, change := range changes {
			summary += fmt.Sprintf("%s:%c%c ", change.Kind, change.OldValue[0], change.Value[0])
		}
	}
	for _, page := range pages {
		summarize(page.Changes)
	}
	last := pages[len(pages)-1]
	require.True(t, last.Done)

	follow, err := f.store.Follow(f.ctx, &rootdiffv1.FollowRequest{Prefixes: prefixes, OldValues: true, Cursors: []string{before}})
	require.NoError(t, err)
	for cursor, hasHeartbeat := before, false; cursor != last.Cursor || !hasHeartbeat; {
		message, err := follow.Recv()
		require.NoError(t, err)
		hasHeartbeat = hasHeartbeat || message.Heartbeat != nil
		for _, batch := range message.Batches {
			require.Equal(t, cursor, batch.PreviousCursor)
			cursor = batch.Cursor
			summarize(batch.Changes)
		}
	}
	require.Equal(t, strings.Repeat("KIND_UPDATE:ab ", 2*keyCount), summary)

	watch, err := f.store.Watch(f.ctx, &rootdiffv1.WatchRequest{Shards: []uint32{shard}, Cursors: []string{before}})
	require.NoError(t, err)
	for root := []byte(nil); string(root) != string(last.Root); {
		message, err := watch.Recv()
		require.NoError(t, err)
		for _, doorbell := range message.Doorbells {
			require.NotEmpty(t, doorbell.PriorRoot)
			root = doorbell.Root
		}
	}
}

func splitColumns(t *testing.T, columns *rootdiffv1.ChangeColumns) (changes []*rootdiffv1.Change) {
	keys, values, oldValues := bytes.NewBuffer(columns.Keys), bytes.NewBuffer(columns.Values), bytes.NewBuffer(columns.OldValues)
	for index, kind := range columns.Kinds {
		changes = append(changes, &rootdiffv1.Change{
			Kind: kind, Depth: columns.Depths[index], Key: keys.Next(int(columns.KeyLengths[index])),
			Value: values.Next(int(columns.ValueLengths[index])), OldValue: oldValues.Next(int(columns.OldValueLengths[index])),
		})
	}
	require.Zero(t, keys.Len()+values.Len()+oldValues.Len())
	return changes
}

func testGRPCColumns(t *testing.T, f *fixture) {
	prefixes := [][]byte{[]byte("{columns}")}
	f.putValue("{columns}deleted", "old")
	shard := f.putValue("{columns}emptied", "older")
	before := f.getShardRoot(shard)["cursor"].(string)
	f.putValue("{columns}emptied", "")
	_, err := f.client.Delete(f.ctx, []byte("{columns}deleted"))
	require.NoError(t, err)
	for index := range 300 {
		_, err := f.client.Put(f.ctx, fmt.Append(nil, "{columns}", index), bytes.Repeat([]byte{byte(index)}, 2*index), client.WithDepth(uint32(index%3)))
		require.NoError(t, err)
	}
	var expected, diffed, followed rootdiffv1.DiffResponse
	request := &rootdiffv1.DiffRequest{Shard: shard, From: before, Prefixes: prefixes, OldValues: true}
	pages, err := receiveAll(f.store.Diff(f.ctx, request))
	require.NoError(t, err)
	for _, page := range pages {
		expected.Changes = append(expected.Changes, page.Changes...)
	}
	require.Len(t, expected.Changes, 302)

	request.UseColumns = true
	pages, err = receiveAll(f.store.Diff(f.ctx, request))
	require.NoError(t, err)
	require.Greater(t, len(pages), 1)
	for _, page := range pages {
		diffed.Changes = slices.Concat(diffed.Changes, page.Changes, splitColumns(t, page.ChangeColumns))
	}
	require.True(t, proto.Equal(&expected, &diffed))

	follow, err := f.store.Follow(f.ctx, &rootdiffv1.FollowRequest{Prefixes: prefixes, OldValues: true, Cursors: []string{before}, UseColumns: true})
	require.NoError(t, err)
	for len(followed.Changes) < len(expected.Changes) {
		message, err := follow.Recv()
		require.NoError(t, err)
		for _, batch := range message.Batches {
			followed.Changes = slices.Concat(followed.Changes, batch.Changes, splitColumns(t, batch.ChangeColumns))
		}
	}
	require.True(t, proto.Equal(&expected, &followed))
}

func testAuthorization(t *testing.T, f *fixture) {
	shard := f.putValue("{auth}/own/1", "1")
	f.putValue("{auth}/other/1", "1")
	diff := fmt.Sprintf("GET /v1/shards/%d/diff?", shard)
	lines := f.send(diff+"prefix={auth}/", "").readObjects()
	wideCursor, rootCursor := lines[len(lines)-1]["cursor"].(string), f.getShardRoot(shard)["cursor"].(string)

	reads := []string{
		"GET /v1/kv/{auth}/own/1", "GET /v1/scan?prefix={auth}/own/", "GET /v1/shards", "GET /v1/locate?key=a", "GET /v1/watch",
		diff + "prefix={auth}/own/&from=" + rootCursor, "GET /v1/follow?prefix={auth}/own/",
	}
	writes := []string{"PUT /v1/kv/{auth}/own/2", "DELETE /v1/kv/{auth}/own/2"}
	outsidePrefix := []string{
		"GET /v1/kv/{auth}/other/1", "PUT /v1/kv/{auth}/other/1", "DELETE /v1/kv/{auth}/other/1", "GET /v1/kv/{auth}/own/1?proof=true",
		"GET /v1/scan", "GET /v1/scan?prefix={auth}/o", diff, diff + "prefix={auth}/own/&prefix=", "GET /v1/follow",
		diff + "prefix={auth}/own/&from=" + wideCursor, "GET /v1/follow?prefix={auth}/own/&cursor=" + wideCursor,
	}
	for _, rights := range []auth.Rights{auth.Read, auth.Write, auth.Read | auth.Write, auth.Admin} {
		limited := newFixture(t, f.client, auth.Principal{Name: "limited", Rights: rights, Prefixes: [][]byte{[]byte("{auth}/own/")}})
		for requiredRight, requests := range map[auth.Rights][]string{auth.Read: reads, auth.Write: writes, 0: outsidePrefix} {
			for _, line := range requests {
				expectedStatus := 403
				if rights&requiredRight != 0 {
					expectedStatus = 200
				}
				require.Equal(t, expectedStatus, limited.send(line, "").status, "%s with rights %d", line, rights)
			}
		}
		limited.send("POST /v1/batch", `{"operations": [{"kind": "delete", "key": "{auth}/own/2"}, {"kind": "check", "key": "{auth}/other/1", "if_present": true}]}`).
			requireError(403, "permission_denied")
		_, err := limited.store.Put(f.ctx, &rootdiffv1.PutRequest{Key: []byte("{auth}/other/1")})
		requireCode(t, apierror.PermissionDenied, err)
		_, err = receiveAll(limited.store.Follow(f.ctx, &rootdiffv1.FollowRequest{}))
		requireCode(t, apierror.PermissionDenied, err)
	}
}
