package shard

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

const replayValueBytes = 4 << 10

// lowDisk has availableBytes free.
type lowDisk struct {
	vfs.FS
	availableBytes uint64
}

func (d lowDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.availableBytes, TotalBytes: 1 << 30}, nil
}

// A node with a low disk deletes a replica's old files after fetching the state. A replay keeps those files, and adds to them.
func TestReplayOfInsertsLeavesTheDiskReserveToOtherShards(t *testing.T) {
	overwrites := strings.Repeat("k", 32)
	for _, test := range []struct {
		name, oldKeys, missedKeys string
		availableBytes            uint64
		restoreCount              int32
		keepsHistory              bool
	}{
		{"overwrites", overwrites, "kkkkkkkk", 1 << 20, 1, false},
		{"inserts", overwrites, "abcdefgh", 1 << 20, 1, false},
		{"no history to delete", "wxyz", "abcdefgh", 1 << 20, 1, true},
		{"no space for the old records", overwrites, "abcdefgh", replayValueBytes / 2, 1, true},
		{"space for the old records of one snapshot in 16", overwrites, "abcdefgh", 2 * replayValueBytes, 16, true},
		{"short outage", overwrites + "wxyz", "a", 1 << 20, 1, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			require.Equal(t, test.keepsHistory, keepsHistoryBelowReserve(t, newReturnTask(t, replayValueBytes, test.oldKeys, test.missedKeys), test.availableBytes, test.restoreCount))
		})
	}
}

// A state includes the tree of all keys, which a replay stores only at its next checkpoint.
func TestFinishedReplayIsDeletedOnlyForAStateThatFitsAndFreesSpace(t *testing.T) {
	const ampleBytes, oldVersionCount, largeValueBytes, smallValueBytes = 64 << 20, 40, 32 << 10, 256
	for _, test := range []struct {
		name                           string
		keyCount, keyBytes, valueBytes int
	}{
		{"small records", 4000, 8, 8},
		{"long keys", 250, 1000, 8},
	} {
		t.Run(test.name, func(t *testing.T) {
			newTask := func(oldValueBytes int) *fetchTask {
				random, sequence := rand.NewChaCha8([32]byte{}), uint64(0)
				generateString := func(byteCount int) string {
					data := make([]byte, byteCount)
					_, err := random.Read(data)
					require.NoError(t, err)
					return string(data)
				}
				return newReturnTaskFromWrites(t, func(peer *fixture) {
					for range oldVersionCount {
						sequence++
						require.Nil(t, peer.execute(newCommand(1, sequence, newPut("k", generateString(oldValueBytes)))).refusal)
					}
				}, func(peer *fixture) {
					var puts []wire.Operation
					for range test.keyCount {
						puts = append(puts, newPut(generateString(test.keyBytes), generateString(test.valueBytes)))
					}
					for batch := range slices.Chunk(puts, 250) {
						sequence++
						require.Nil(t, peer.execute(newCommand(1, sequence, batch...)).refusal)
					}
				})
			}
			measureFiles := func(task *fetchTask, suffix string) uint64 {
				source, err := task.manager.openClosedSource(task.manager.getPath(0, suffix))
				require.NoError(t, err)
				defer source.Close()
				return source.SumFileBytes()
			}
			replayTask, stateTask := newTask(largeValueBytes), newTask(largeValueBytes)
			require.True(t, keepsHistoryBelowReserve(t, replayTask, 1, 1))
			require.False(t, keepsHistoryBelowReserve(t, stateTask, ampleBytes, 1))
			replayBytes, stateBytes := measureFiles(replayTask, fetchSuffix)-measureFiles(replayTask, ""), measureFiles(stateTask, fetchSuffix)
			require.Greater(t, stateBytes, replayBytes+2*oldVersionCount*smallValueBytes)

			require.True(t, keepsHistoryBelowReserve(t, newTask(largeValueBytes), stateBytes-replayBytes-1, 1), "the state exceeds the free space by 1 byte")
			require.True(t, keepsHistoryBelowReserve(t, newTask(smallValueBytes), ampleBytes, 1), "the state exceeds the files that it replaces")
		})
	}
}

// The upper bound for the state must not count the old values as keys, of which the tree has further copies.
func TestFinishedReplayIsDeletedForAStateBesideThreeOldVersions(t *testing.T) {
	const valueBytes, ampleBytes = 64 << 10, 64 << 20
	require.False(t, keepsHistoryBelowReserve(t, newReturnTask(t, valueBytes, "aaaaaaaa", "bc"), ampleBytes, 1))
	require.False(t, keepsHistoryBelowReserve(t, newReturnTask(t, valueBytes, "aaa", "bc"), ampleBytes, 1))
}

func TestStateNeverExceedsItsUpperBound(t *testing.T) {
	for _, test := range []struct{ keyCount, keyBytes, valueBytes int }{
		{4000, 8, 0}, {1000, 100, 100}, {300, 4096, 0}, {300, 4096, 4096}, {100, 4096, 32 << 10}, {1, 4096, 0}, {10, 8, 256 << 10},
	} {
		task := newReturnTaskFromWrites(t, func(peer *fixture) {
			random, record := rand.NewChaCha8([32]byte{}), make([]byte, test.keyBytes+test.valueBytes)
			for sequence := range uint64(test.keyCount) {
				_, err := random.Read(record)
				require.NoError(t, err)
				command := newCommand(1, sequence+1, newPut(string(record[:test.keyBytes]), string(record[test.keyBytes:])))
				command.AcknowledgedSequence = sequence
				require.Nil(t, peer.execute(command).refusal)
			}
		}, func(*fixture) {})
		require.NoError(t, task.fetchFrom(t.Context(), fetchStart{prepare: task.startEmpty}))
		state, err := task.manager.openClosedSource(task.getPath())
		require.NoError(t, err)
		maxSeedBytes, err := state.ComputeMaxSeedBytes(t.Context())
		require.NoError(t, err)
		require.LessOrEqual(t, state.SumFileBytes(), maxSeedBytes, "%+v", test)
		state.Close()
	}
}

// The replays of 128 such replicas do not fit. One state fits now, and the deletion of its old files would free more than it
// takes. It no longer fits once the finished replays have filled the disk, in the space of the 16 that are then abandoned.
func TestShortReplaysLeaveSpaceForAState(t *testing.T) {
	task := newReturnTask(t, replayValueBytes, strings.Repeat("bcdefghijklmnopqrstu", 3), "a")
	var violation error
	if keepsHistoryBelowReserve(t, task, 21*replayValueBytes, 1) {
		violation = errors.New("the replica kept its history, and left too little space for a state of its size")
	}
	knownbug.ExpectFailure(t, "tnode-3", violation)
}

// The disk has space for the state of one of two returning replicas, and for no history.
func TestStatesThatFillTheDiskTogetherAreFetchedInTurn(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		template := newReturnTask(t, replayValueBytes, "kkkk", "ab")
		m := template.manager
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var tasks errgroup.Group
		for shard := range uint32(2) {
			task := *template
			// This is what the node's filesystem does with the write that follows a query.
			waitForSpace := func(ctx context.Context, query *peerpb.HistoryQuery) {
				for wait.Sleep(ctx, time.Second) {
					isFull := query.Kind != peerpb.HistoryQuery_KIND_RECORDS || m.hasDirectory(1-shard, fetchSuffix)
					if !isFull || m.AbandonReplay(shard, task.getPath()) {
						return
					}
				}
			}
			task.shard = shard
			task.fetcher = &historysync.Fetcher{Peers: []historysync.Source{&interceptedSource{template.fetcher.Peers[0], waitForSpace}}}
			if shard == 1 {
				_, err := vfs.Clone(m.config.FS, m.config.FS, m.getPath(0, ""), m.getPath(1, ""))
				require.NoError(t, err)
			}
			tasks.Go(func() error { return errors.Join(task.run(ctx), m.removeDirectory(shard, fetchSuffix)) })
		}
		require.NoError(t, tasks.Wait())
	})
}

// The replica's directory links its files until the snapshot is installed, so a merge of them would only add a copy.
func TestReplayStoresNoSecondCopyOfTheReplicasFiles(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		task := newReturnTask(t, 1<<20, "abcdefghijklmnopqrstuv", "ABCDEFGHIJKLMNOPQRSTUVWXYZ")
		// Each page leaves time for the merges that are due.
		task.fetcher.SpanBytes, task.fetcher.Pace = 1<<20, func(context.Context, int) error {
			time.Sleep(2 * time.Second)
			return nil
		}
		environment := task.manager.config.History
		initialBytes := environment.Stats().BytesWritten
		require.NoError(t, task.run(t.Context()))
		require.InEpsilon(t, 26<<20, environment.Stats().BytesWritten-initialBytes, 0.1)
	})
}

// newReturnTask returns the task of a replica that has the writes to oldKeys, and has missed those to missedKeys. Each character is a key.
func newReturnTask(t *testing.T, valueBytes int, oldKeys, missedKeys string) *fetchTask {
	random, value, sequence := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes), uint64(0)
	putKeys := func(peer *fixture, keys string) {
		for _, key := range keys {
			_, err := random.Read(value)
			require.NoError(t, err)
			sequence++
			require.Nil(t, peer.execute(newCommand(1, sequence, newPut(string(key), string(value)))).refusal)
		}
	}
	return newReturnTaskFromWrites(t, func(peer *fixture) { putKeys(peer, oldKeys) }, func(peer *fixture) { putKeys(peer, missedKeys) })
}

// newReturnTaskFromWrites returns the task of a replica that has the writes of writeOldKeys, and has missed those of writeMissedKeys.
func newReturnTaskFromWrites(t *testing.T, writeOldKeys, writeMissedKeys func(peer *fixture)) *fetchTask {
	peer, returning := newFixture(t), newFixture(t)
	writeOldKeys(peer)
	peer.flush()
	var snapshot bytes.Buffer
	_, err := peer.replica.WriteSnapshot(&snapshot)
	require.NoError(t, err)
	m := returning.manager
	require.NoError(t, returning.replica.Close())
	returning.restoreFrom(peer, &snapshot)
	returning.index = peer.index
	t.Cleanup(returning.openAsLeader)
	writeMissedKeys(peer)
	peer.flush()

	m.repairs.config.Logger = slog.New(slog.DiscardHandler)
	ownSource, err := m.openClosedSource(m.getPath(0, ""))
	require.NoError(t, err)
	task := &fetchTask{manager: m, isReturning: true, ownStateBytes: ownSource.EstimateStateBytes()}
	ownSource.Close()
	peerSource := peer.replica.openSource()
	t.Cleanup(peerSource.Close)
	task.fetcher = &historysync.Fetcher{Peers: []historysync.Source{reusableSource{peerSource}}}
	task.reference.Root, task.state, err = peerSource.ReadDurableState()
	require.NoError(t, err)
	return task
}

// keepsHistoryBelowReserve runs task as one of restoreCount snapshots, and returns false if it fetches only the state.
func keepsHistoryBelowReserve(t *testing.T, task *fetchTask, availableBytes uint64, restoreCount int32) bool {
	m := task.manager
	originalEnvironment := m.config.History
	m.config.History = history.NewEnvironment(history.Config{FS: lowDisk{m.config.FS, availableBytes}, GetWritableBytes: func(vfs.DiskUsage) uint64 { return 0 }})
	defer func() {
		require.NoError(t, m.config.History.Close())
		m.config.History = originalEnvironment
	}()
	m.repairs.restoreCount.Store(restoreCount)
	require.NoError(t, task.run(t.Context()))

	fetched, err := m.openClosedSource(task.getPath())
	require.NoError(t, err)
	defer fetched.Close()
	root, _, err := fetched.ReadDurableState()
	require.NoError(t, err)
	require.Equal(t, task.reference.Root, root)
	return fetched.PartialSince != task.reference.Root.Generation
}

// reusableSource answers queries after Close, like the source of a remote peer.
type reusableSource struct{ historysync.Source }

func (reusableSource) Close() {}

// interceptedSource calls beforeQuery for each query.
type interceptedSource struct {
	historysync.Source
	beforeQuery func(context.Context, *peerpb.HistoryQuery)
}

func (s *interceptedSource) Query(ctx context.Context, query *peerpb.HistoryQuery, receive func(*peerpb.HistoryAnswer) error) error {
	s.beforeQuery(ctx, query)
	return s.Source.Query(ctx, query, receive)
}
