package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/tree"
)

var errInjected = errors.New("injected failure")

func getRoot(t *testing.T, client *Client, shard uint32) ShardRoot {
	t.Helper()
	roots, err := client.ListShards(t.Context(), shard)
	require.NoError(t, err)
	return roots[0]
}

// readDiff returns the changes as "kind key" and the last page. pageLimit 0 means all pages.
func readDiff(t *testing.T, client *Client, options DiffOptions, pageLimit int) (changes []string, last Page, err error) {
	err = client.Diff(t.Context(), options, func(page Page) error {
		for _, change := range page.Changes {
			changes = append(changes, fmt.Sprintf("%s %s", change.Kind, change.Key))
		}
		last, pageLimit = page, pageLimit-1
		if pageLimit == 0 {
			return errInjected
		}
		return nil
	})
	if errors.Is(err, errInjected) {
		err = nil
	}
	return changes, last, err
}

func TestScenarioInterruptedDiff(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client := fake.newClient(t, Config{})
		putValue(t, client, "removed", "")
		from := getRoot(t, client, 0)
		deleteKey(t, client, "removed")
		putKeys(t, client, "k", 10, "a")
		target := getRoot(t, client, 0)
		expected, _, err := readDiff(t, client, DiffOptions{From: from.Cursor}, 0)
		require.NoError(t, err)
		require.Len(t, expected, 11)

		var actual []string
		page := Page{Cursor: NewRootCursor(from.Root)}
		for pageIndex := 0; !page.Done; pageIndex++ {
			var changes []string
			changes, page, err = readDiff(t, client, DiffOptions{From: page.Cursor}, 1)
			require.NoError(t, err)
			actual = append(actual, changes...)
			putValue(t, client, fmt.Sprint("later", pageIndex), "")
			fake.nodes[1].server.Stop()
		}
		assert.Equal(t, expected, actual)
		assert.Equal(t, target.Cursor, page.Cursor)
	})
}

func TestDiffFinishesResumedDiffBeforeNewTarget(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 1).newClient(t, Config{})
		putKeys(t, client, "k", 4, "a")
		_, page, err := readDiff(t, client, DiffOptions{}, 1)
		require.NoError(t, err)
		deleteKey(t, client, "k00")
		to := getRoot(t, client, 0)
		for _, target := range []Cursor{to.Cursor, NewRootCursor(to.Root)} {
			changes, last, err := readDiff(t, client, DiffOptions{From: page.Cursor, To: target}, 0)
			require.NoError(t, err)
			assert.Equal(t, []string{"add k03", "delete k00"}, changes)
			assert.Equal(t, to.Cursor, last.Cursor)
		}
	})
}

func TestDiffFilterRules(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 1).newClient(t, Config{})
		putKeys(t, client, "a", 4, "")
		putKeys(t, client, "b", 2, "")
		_, page, err := readDiff(t, client, DiffOptions{}, 1)
		require.NoError(t, err)
		changes, page, err := readDiff(t, client, DiffOptions{From: page.Cursor, Prefixes: [][]byte{[]byte("b")}}, 0)
		require.NoError(t, err)
		assert.Equal(t, []string{"add b00", "add b01"}, changes)
		for _, prefixes := range [][][]byte{nil, {[]byte("a")}, {[]byte("b"), []byte("c")}} {
			_, _, err = readDiff(t, client, DiffOptions{From: page.Cursor, Prefixes: prefixes}, 0)
			require.ErrorIs(t, err, ErrInvalidArgument)
		}
		_, _, err = readDiff(t, client, DiffOptions{From: page.Cursor, Prefixes: [][]byte{[]byte("b0")}}, 0)
		require.NoError(t, err)
	})
}

func TestScenarioBadCursor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 2)
		client := fake.newClient(t, Config{})
		expired := getRoot(t, client, 0).Cursor
		putKeys(t, client, "k", 8, "")
		fake.expireHistory()
		modify := func(change func(*CursorInfo)) Cursor {
			info, err := ParseCursor(getRoot(t, client, 0).Cursor)
			require.NoError(t, err)
			change(&info)
			return info.encode()
		}
		future, foreign := modify(func(info *CursorInfo) { info.Position.Generation += 10 }), modify(func(info *CursorInfo) { info.ClusterID[5]++ })
		invented := modify(func(info *CursorInfo) { info.Root = tree.Hash{1} })
		for cursor, expected := range map[Cursor]error{
			expired: ErrResnapshotRequired, future: ErrResnapshotRequired, foreign: ErrResnapshotRequired, invented: ErrResnapshotRequired,
			NewRootCursor(tree.Hash{1}): ErrResnapshotRequired, getRoot(t, client, 1).Cursor: ErrInvalidArgument, "text": ErrInvalidArgument,
		} {
			_, _, err := readDiff(t, client, DiffOptions{From: cursor}, 0)
			require.ErrorIs(t, err, expected)
			consumer := newTestConsumer()
			consumer.cursors[0] = cursor
			require.ErrorIs(t, client.Follow(t.Context(), FollowOptions{Shards: []uint32{0}, LoadCursors: consumer.loadCursors}, consumer.applyBatch), expected)
			assert.Equal(t, cursor, consumer.cursors[0])
		}
		for _, cursor := range []Cursor{future, foreign, invented} {
			require.ErrorIs(t, client.Watch(t.Context(), WatchOptions{Shards: []uint32{0}, Cursors: []Cursor{cursor}}, nil), ErrResnapshotRequired)
		}
	})
}

func TestScenarioUnreadableNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client := fake.newClient(t, Config{})
		putKeys(t, client, "k", 5, "")
		for _, healthyID := range []uint32{1, 0} {
			fake.runLocked(func() {
				fake.pageFault = func(node *fakeNode, request *rootdiffv1.PageRead) *Error {
					if node.id == healthyID || len(request.AfterKey) == 0 {
						return nil
					}
					return apierror.New(apierror.Internal, "checksum mismatch")
				}
			})
			_, last, err := readDiff(t, client, DiffOptions{}, 0)
			assert.Equal(t, healthyID != 0, last.Done)
			assert.Equal(t, healthyID == 0, errors.Is(err, ErrInternal))
		}
	})
}

func TestScanMergesShardsInKeyOrder(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 5)
		client := fake.newClient(t, Config{})
		putKeys(t, client, "k", 60, "a")
		putKeys(t, client, "{tag}", 7, "b")
		contents := fake.getContents()
		all := slices.Sorted(maps.Keys(contents))
		for _, test := range []struct {
			options  ScanOptions
			expected []string
		}{
			{ScanOptions{}, all},
			{ScanOptions{Prefix: []byte("{tag}")}, all[60:]},
			{ScanOptions{Prefix: []byte("k"), AfterKey: []byte("k09"), Limit: 25}, all[10:35]},
			{ScanOptions{Prefix: []byte("absent")}, nil},
		} {
			var keys []string
			for record, err := range client.Scan(t.Context(), test.options) {
				require.NoError(t, err)
				assert.Equal(t, contents[string(record.Key)], string(record.Value))
				keys = append(keys, string(record.Key))
			}
			assert.Equal(t, test.expected, keys)
		}
	})
}

func TestLaggingReplicaIsAskedAgainBeforeAnotherIsDialled(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for isNextConnected, expected := range map[bool][]uint32{true: {2, 3}, false: {2, 2, 3}} {
			fake := startFakeCluster(t, 1)
			var nodeIDs []uint32
			fake.runLocked(func() {
				fake.pageFault = func(node *fakeNode, _ *rootdiffv1.PageRead) *Error {
					nodeIDs = append(nodeIDs, node.id)
					if node.id == 2 {
						return apierror.New(apierror.Unavailable, "this replica is behind")
					}
					return nil
				}
			})
			cluster, err := fake.newClient(t, Config{}).getCluster(t.Context())
			require.NoError(t, err)
			if isNextConnected {
				_, refusal := cluster.getNode(3).getExchange(pageLane)
				require.Nil(t, refusal)
			}
			call := cluster.newRead(t.Context(), 0, pagesField)
			_, err = waitForRead[*rootdiffv1.PageReadResult](t.Context(), call.start(&rootdiffv1.PageRead{Id: call.id}))
			require.NoError(t, err)
			fake.runLocked(func() { require.Equal(t, expected, nodeIDs) })
		}
	})
}
