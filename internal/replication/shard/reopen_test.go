package shard

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// flushKeyFile returns the path of the first idempotency run, once the durable state names it.
func (f *fixture) flushKeyFile() string {
	require.Eventually(f, func() bool {
		f.applyProposal(multiraft.Proposal{})
		f.flush()
		return len(f.replica.listDurableKeyFiles()) > 0
	}, time.Minute, time.Millisecond)
	return f.manager.getPath(0, "") + "/idempotency/0000000001.run"
}

func (f *fixture) flipBit(path string, percent int) {
	data, err := f.manager.config.FS.(*vfs.MemFS).UnsafeGetFileDataBuffer(path)
	require.NoError(f, err)
	data[len(data)*percent/100] ^= 1
}

func TestIdempotencyFileIsRewrittenFromAPeer(t *testing.T) {
	const keyCount = 5000
	for name, damage := range map[string]func(f, peer *fixture, path string){
		"a block on each replica": func(f, peer *fixture, path string) { f.flipBit(path, 20); peer.flipBit(path, 70) },
		"the index":               func(f, _ *fixture, path string) { f.flipBit(path, 99) },
		"the whole file":          func(f, _ *fixture, path string) { require.NoError(f, f.manager.config.FS.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			f, peer := newFixture(t), newFixture(t)
			f.propose(newKeyedCommand(1, 0, keyCount))
			proposal, _ := f.replica.TakeProposal(f.now.Add(time.Minute))
			f.applyProposal(proposal)
			peer.applyProposal(multiraft.Proposal{Data: proposal.Data})
			// The peer is ahead by a write with the same shard clock.
			peer.execute(newKeyedCommand(2, keyCount, 1000))
			require.Equal(t, f.replica.clockMs, peer.replica.clockMs)
			peer.flushKeyFile()
			damage(f, peer, f.flushKeyFile())
			require.NoError(t, f.replica.Close())

			source, err := f.manager.openClosedSource(f.manager.getPath(0, ""))
			require.NoError(t, err)
			defer source.Close()
			_, err = f.manager.rewriteDamagedKeyFiles(t.Context(), 0, source.Frozen, &historysync.Fetcher{})
			require.True(t, name == "the index" || errors.Is(err, historysync.ErrUnreadable), "without a peer: %v", err)
			behind := newFixture(t)
			fetcher := &historysync.Fetcher{Peers: []historysync.Source{peer.replica.openSource(), behind.replica.openSource()}}
			defer fetcher.Close()
			state, err := f.manager.rewriteDamagedKeyFiles(t.Context(), 0, source.Frozen, fetcher)
			require.NoError(t, err)
			require.NoError(t, f.manager.storeState(0, state))

			f.openAsLeader()
			position := f.replica.position
			f.execute(newKeyedCommand(3, 0, keyCount))
			require.Equal(t, position, f.replica.position)
			require.Empty(t, f.execute(newKeyedCommand(2, keyCount, 1000)).OwnPositions, "a key of the peer's later write counts as used")
		})
	}
}

func TestIdleReplicaStoresAnUnreadableStateAgain(t *testing.T) {
	f := newFixture(t)
	f.writeFlushedVersions()
	segmentCount := f.replica.store.Stats().SegmentCount
	f.replica.isDurableStateUnreadable.Store(true)
	f.replica.RequestFlush()
	require.Eventually(t, func() bool { return f.replica.store.Stats().SegmentCount > segmentCount }, time.Minute, time.Millisecond)
}
