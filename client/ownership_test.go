package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// overwriteCapacity changes every byte that an append to data or an assignment could reach.
func overwriteCapacity(data []byte) {
	data = data[:cap(data)]
	for index := range data {
		data[index] = '#'
	}
}

func TestAppendToValueOfGetLeavesOtherKeysIntact(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client := fake.newClient(t, Config{})
		const keyCount, eventCount = 128, 4
		putKeys(t, client, "k", keyCount, "")
		expected := map[string]string{}
		var group errgroup.Group
		for index := range keyCount {
			key, event := fmt.Sprintf("k%02d", index), strings.Repeat(fmt.Sprintf("<%d>", index), 20)
			expected[key] = strings.Repeat(event, eventCount)
			group.Go(func() error {
				for range eventCount {
					record, err := client.Get(t.Context(), []byte(key))
					if err != nil {
						return err
					}
					if _, err := client.Put(t.Context(), record.Key, append(record.Value, event...)); err != nil {
						return err
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
		assert.Equal(t, expected, fake.getContents())
	})
}

func TestGetReturnsCopyOfKey(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 1).newClient(t, Config{})
		putValue(t, client, "a", "1")
		keys := []byte("ab")
		record, err := client.Get(t.Context(), keys[:1])
		require.NoError(t, err)
		overwriteCapacity(record.Key)
		assert.Equal(t, "ab", string(keys))
	})
}

func TestModifiedTopologyDoesNotAffectRouting(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client := fake.newClient(t, Config{})
		topology, err := client.GetTopology(t.Context())
		require.NoError(t, err)
		overwriteCapacity(topology.ClusterId)
		clear(topology.RelayNodeIds)
		routing := client.cluster.Load().routing.Load()
		assert.Equal(t, []uint32{1}, routing.relayIDs)
		assert.Equal(t, fake.nodes[0].address, routing.addresses[0])
		assert.Equal(t, fake.nodes[0].address, topology.Nodes[0].GrpcAddress)
	})
}

// consumeChanges returns changes as text, and overwrites each field as soon as it has been read.
func consumeChanges(changes []Change) (lines []string) {
	for _, change := range changes {
		var fields []string
		for _, field := range [][]byte{change.Key, change.Value, change.OldValue} {
			fields = append(fields, string(field))
			overwriteCapacity(field)
		}
		lines = append(lines, strings.Join(fields, "|"))
	}
	return lines
}

func TestCallerOwnsPagesBatchesAndScannedRecords(t *testing.T) {
	t.Parallel()
	client := startFakeCluster(t, 1).newClient(t, Config{})
	const keyCount = 4 * fakePageChanges
	putKeys(t, client, "k", keyCount, "value")
	var expected []string
	for index := range keyCount {
		expected = append(expected, fmt.Sprintf("k%02d|value|", index))
	}
	t.Run("RetainedPages", func(t *testing.T) {
		var pages [][]Change
		require.NoError(t, client.Diff(t.Context(), DiffOptions{}, func(page Page) error {
			pages = append(pages, page.Changes)
			return nil
		}))
		assert.Equal(t, expected, consumeChanges(slices.Concat(pages...)))
	})
	t.Run("ModifiedPages", func(t *testing.T) {
		var actual []string
		require.NoError(t, client.Diff(t.Context(), DiffOptions{}, func(page Page) error {
			actual = append(actual, consumeChanges(page.Changes)...)
			return nil
		}))
		assert.Equal(t, expected, actual)
	})
	t.Run("RetainedBatches", func(t *testing.T) {
		var batches []*Batch
		require.NoError(t, client.Follow(t.Context(), FollowOptions{}, func(_ context.Context, batch *Batch) error {
			batches = append(batches, batch)
			if batch.Done {
				return StopFollow(nil)
			}
			return nil
		}))
		var actual []string
		for _, batch := range batches {
			actual = append(actual, consumeChanges(batch.Changes)...)
		}
		assert.Equal(t, expected, actual)
	})
	t.Run("Scan", func(t *testing.T) {
		prefix, afterKey := []byte("k"), []byte("k00")
		records := client.Scan(t.Context(), ScanOptions{Prefix: prefix, AfterKey: afterKey})
		overwriteCapacity(prefix)
		overwriteCapacity(afterKey)
		var actual []string
		for record, err := range records {
			require.NoError(t, err)
			actual = append(actual, consumeChanges([]Change{{Key: record.Key, Value: record.Value}})...)
		}
		assert.Equal(t, expected[1:], actual)
	})
}

func TestCallerOwnsDoorbells(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 1).newClient(t, Config{})
		var retained, copied [][]Doorbell
		err := client.Watch(t.Context(), WatchOptions{}, func(_ context.Context, doorbells []Doorbell) error {
			retained, copied = append(retained, doorbells), append(copied, slices.Clone(doorbells))
			if len(retained) == 8 {
				return errInjected
			}
			putValue(t, client, "k", fmt.Sprint(len(retained)))
			return nil
		})
		require.ErrorIs(t, err, errInjected)
		assert.Equal(t, copied, retained)
	})
}

func TestAsynchronousWritesCopyTheirArguments(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client := fake.newClient(t, Config{})
		putValue(t, client, "deleted", "")
		arguments := bytes.Fields([]byte("put 1 batched 2 deleted"))
		operations := []Operation{{Kind: OperationPut, Key: arguments[2], Value: arguments[3]}}
		// The nodes answer nothing while the lock is held.
		fake.runLocked(func() {
			require.NoError(t, client.PutAsync(t.Context(), arguments[0], arguments[1], nil))
			require.NoError(t, client.BatchAsync(t.Context(), operations, nil))
			require.NoError(t, client.DeleteAsync(t.Context(), arguments[4], nil))
			for _, argument := range arguments {
				overwriteCapacity(argument)
			}
			clear(operations)
		})
		require.NoError(t, client.Flush(t.Context()))
		assert.Equal(t, map[string]string{"put": "1", "batched": "2"}, fake.getContents())
	})
}

func TestFieldsOfParsedCursorAreIndependent(t *testing.T) {
	t.Parallel()
	cursor := (&CursorInfo{Prefixes: [][]byte{[]byte("a"), []byte("b")}, LastKey: []byte("b1")}).encode()
	info, err := ParseCursor(cursor)
	require.NoError(t, err)
	assert.Equal(t, []string{"a|b|b1"}, consumeChanges([]Change{{Key: info.Prefixes[0], Value: info.Prefixes[1], OldValue: info.LastKey}}))
}
