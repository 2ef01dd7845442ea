package client

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const plannedKeyCount = 100

// applyRangeFields gives a page of the fake the end key and the compression of its request, and split keys
// that are getStride keys apart.
func applyRangeFields(t *testing.T, request *rootdiffv1.PageRead, page *rootdiffv1.PageReadResult, getStride func() int) {
	reader, isCutShort := wire.NewChangeReader(page.Changes), !page.Done
	page.Changes, page.ChangeCount = nil, 0
	for change := (Change{}); reader.Next(&change); {
		if len(request.EndKey) == 0 || bytes.Compare(change.Key, request.EndKey) <= 0 {
			page.Changes, page.ChangeCount = wire.AppendChange(page.Changes, change), page.ChangeCount+1
		}
	}
	if len(request.EndKey) > 0 && (page.Done || bytes.Compare(page.LastKey, request.EndKey) >= 0) {
		page.Done, page.LastKey, isCutShort = false, request.EndKey, false
	}
	for index := 0; isCutShort && index < plannedKeyCount; index += getStride() {
		page.SplitKeys = append(page.SplitKeys, fmt.Appendf(nil, "k%02d", index))
	}
	compressed, err := wire.CompressChanges(nil, page.Changes)
	assert.NoError(t, err)
	page.Changes, page.IsCompressed = compressed, true
}

// startSplittingCluster returns a cluster with plannedKeyCount keys, and the lines of their snapshot.
func startSplittingCluster(t *testing.T, config Config) (fake *fakeCluster, client *Client, expected []string) {
	fake = startFakeCluster(t, 1)
	client = fake.newClient(t, config)
	putKeys(t, client, "k", plannedKeyCount, "v")
	for index := range plannedKeyCount {
		expected = append(expected, fmt.Sprintf("add k%02d", index))
	}
	fake.runLocked(func() {
		fake.modifyPage = func(_ *fakeNode, request *rootdiffv1.PageRead, page *rootdiffv1.PageReadResult) {
			applyRangeFields(t, request, page, func() int { return fakePageChanges - 1 })
		}
	})
	return fake, client, expected
}

func TestSplitDiffIsExactWhateverTheReplicasDo(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake, client, expected := startSplittingCluster(t, Config{})
		for seed := range uint64(30) {
			random := rand.New(rand.NewPCG(seed, 0))
			oldNodeID, maxStride, failureOdds := random.Uint32N(2*fakeNodeCount), 1+random.IntN(20), 3+random.IntN(30)
			pageLimit := random.IntN(8)
			fake.runLocked(func() {
				fake.pageFault = func(*fakeNode, *rootdiffv1.PageRead) *Error {
					if random.IntN(failureOdds) == 0 {
						return apierror.New(apierror.Unavailable, "injected")
					}
					return nil
				}
				fake.modifyPage = func(node *fakeNode, request *rootdiffv1.PageRead, page *rootdiffv1.PageReadResult) {
					if node.id != oldNodeID {
						applyRangeFields(t, request, page, func() int { return 1 + random.IntN(maxStride) })
						page.BulkServiceUs = seed % 2 * random.Uint64N(100_000)
					}
				}
			})
			var diffed, scanned, followed []string
			for page := (Page{}); !page.Done; {
				changes, last, err := readDiff(t, client, DiffOptions{From: page.Cursor, ReuseBytes: true}, pageLimit)
				require.NoError(t, err, "seed %d", seed)
				diffed, page = append(diffed, changes...), last
			}
			for record, err := range client.Scan(t.Context(), ScanOptions{ReuseBytes: true}) {
				require.NoError(t, err, "seed %d", seed)
				scanned = append(scanned, "add "+string(record.Key))
			}
			require.NoError(t, client.Follow(t.Context(), FollowOptions{ReuseBytes: true}, func(_ context.Context, batch *Batch) error {
				for _, change := range batch.Changes {
					followed = append(followed, "add "+string(change.Key))
				}
				if batch.Done {
					return StopFollow(nil)
				}
				return nil
			}))
			require.Equal(t, [][]string{expected, expected, expected}, [][]string{diffed, scanned, followed}, "seed %d", seed)
		}
		waitUntil(t, "the read-ahead memory is released", func() bool { return client.readAheadBytes.Load() == 0 })
		waitUntil(t, "the bulk window is empty", func() bool { return client.cluster.Load().bulkQueue.copyWindow().inFlightBytes == 0 })
		for nodeID := range uint32(fakeNodeCount) {
			waitUntil(t, "no page counts as unanswered", func() bool { return client.cluster.Load().getNode(nodeID+1).pageCount.Load() == 0 })
		}
	})
}

func TestRangesAvoidANodeWithUnansweredPagesOfOtherShards(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for index := range 2 * fakeNodeCount {
			// Without read-ahead memory, every range is requested only when it is needed.
			fake, client, expected := startSplittingCluster(t, Config{ReadAheadBytes: int64(index % 2)})
			busyNodeID := uint32(1 + index/2)
			client.cluster.Load().getNode(busyNodeID).pageCount.Add(2 * maxRangeWindow)
			fake.runLocked(func() {
				fake.pageFault = func(node *fakeNode, request *rootdiffv1.PageRead) *Error {
					assert.True(t, len(request.AfterKey) == 0 || node.id != busyNodeID, "node %d, after key %q", node.id, request.AfterKey)
					return nil
				}
			})
			actual, _, err := readDiff(t, client, DiffOptions{}, 0)
			require.NoError(t, err)
			assert.Equal(t, expected, actual)
		}
	})
}

func TestSplitDiffReadsEachRangeOnceFromAllReplicas(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake, client, expected := startSplittingCluster(t, Config{})
		nodeIDs, requestCounts := map[uint32]bool{}, map[string]int{}
		fake.runLocked(func() {
			fake.pageFault = func(node *fakeNode, request *rootdiffv1.PageRead) *Error {
				nodeIDs[node.id] = true
				requestCounts[string(request.AfterKey)]++
				return nil
			}
		})
		actual, _, err := readDiff(t, client, DiffOptions{}, 0)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
		fake.runLocked(func() {
			assert.Len(t, nodeIDs, fakeNodeCount)
			for afterKey, count := range requestCounts {
				assert.Equal(t, 1, count, "requests after key %q", afterKey)
			}
		})
	})
}

func TestReadAheadStaysWithinItsLimit(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, rangeCount := range []int64{0, 1} {
			fake, client, _ := startSplittingCluster(t, Config{ReadAheadBytes: rangeCount*wire.MaxPageBytes + 1})
			var requestCount, pageCount atomic.Int64
			fake.runLocked(func() {
				fake.pageFault = func(*fakeNode, *rootdiffv1.PageRead) *Error {
					// One page is with the handler, and one is the next.
					assert.LessOrEqual(t, requestCount.Add(1)-pageCount.Load(), 2+rangeCount)
					return nil
				}
			})
			require.NoError(t, client.Diff(t.Context(), DiffOptions{}, func(Page) error {
				pageCount.Add(1)
				return nil
			}))
		}
	})
}

func TestEncodedPagesArriveInKeyOrder(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		_, client, expected := startSplittingCluster(t, Config{})
		encode := func(changes []Change) (encoded []byte) {
			for _, change := range changes {
				encoded = fmt.Appendf(encoded, "%s %s\n", change.Kind, change.Key)
			}
			return encoded
		}
		var actual []byte
		changeCount := 0
		require.NoError(t, client.Diff(t.Context(), DiffOptions{Encode: encode}, func(page Page) error {
			actual, changeCount = append(actual, page.Encoded...), changeCount+page.ChangeCount
			return nil
		}))
		assert.Equal(t, strings.Join(expected, "\n")+"\n", string(actual))
		assert.Equal(t, plannedKeyCount, changeCount)
	})
}

func TestDamagedCompressedPageIsAnError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake, client, _ := startSplittingCluster(t, Config{})
		fake.runLocked(func() {
			fake.modifyPage = func(_ *fakeNode, _ *rootdiffv1.PageRead, page *rootdiffv1.PageReadResult) { page.IsCompressed = true }
		})
		_, _, err := readDiff(t, client, DiffOptions{}, 0)
		require.ErrorIs(t, err, ErrInternal)
	})
}

func TestScanMergesKeysWithLongCommonPrefixes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client := startFakeCluster(t, 7).newClient(t, Config{})
		random, expected := rand.New(rand.NewPCG(1, 0)), []string{"k"}
		for range 300 {
			// Keys that end early equal those that continue with zero bytes in their first 16.
			key := "k" + strings.Repeat("\x00", random.IntN(24))
			expected = append(expected, key+fmt.Sprint(random.IntN(30))[:random.IntN(2)])
		}
		slices.Sort(expected)
		expected = slices.Compact(expected)
		for _, key := range expected {
			require.NoError(t, client.PutAsync(t.Context(), []byte(key), nil, nil))
		}
		require.NoError(t, client.Flush(t.Context()))
		var actual []string
		for record, err := range client.Scan(t.Context(), ScanOptions{Prefix: []byte("k")}) {
			require.NoError(t, err)
			actual = append(actual, string(record.Key))
		}
		assert.Equal(t, expected, actual)
		waitUntil(t, "the read-ahead memory is released", func() bool { return client.readAheadBytes.Load() == 0 })
	})
}
