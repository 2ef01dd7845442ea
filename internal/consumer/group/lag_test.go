package group

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// runRound advances the clock by a second, and does what the Service does in each round.
func (h *harness) runRound(generation uint64) {
	h.now = h.now.Add(time.Second)
	h.coordinator.RecordGenerations([]uint64{generation}, h.now)
	h.saveChanges(true)
}

func TestLagFollowsConfirmedCursorsAcrossCoordinators(t *testing.T) {
	h := newHarness(t, 1)
	advanceShard := func(fromGeneration, toGeneration uint64) *rootdiffv1.ConsumerStatus {
		for generation := fromGeneration; generation <= toGeneration; generation++ {
			h.sendRequest(&rootdiffv1.GroupHeartbeat{Member: "a", Shards: []uint32{0}})
			h.runRound(generation)
		}
		return h.getStatus()
	}
	require.ErrorContains(t, h.confirm(buildCursor(0, 1)), "not_found")
	require.True(t, advanceShard(1, 5000).IsLagUnknown)

	require.NoError(t, h.confirm(buildCursor(0, 4000)))
	require.NoError(t, h.confirm(buildCursor(0, 3000)))
	h.sendRequest(&rootdiffv1.GroupHeartbeat{Member: "not the owner", Cursors: []string{buildCursor(0, 5000)}})
	status := advanceShard(5001, 5001)
	require.False(t, status.IsLagUnknown)
	require.InEpsilon(t, 1_000_000, status.LagMs, 0.1)

	h.replaceCoordinator()
	later := advanceShard(5002, 5011)
	require.Equal(t, status.LagMs+10_000, later.LagMs)
	require.False(t, later.IsLagUnknown)
	require.Equal(t, buildCursor(0, 4000), h.getCommittedShard(0).Cursor)

	h.sendRequest(&rootdiffv1.GroupHeartbeat{Member: "a", Shards: []uint32{0}, Cursors: []string{buildCursor(0, 5011)}})
	require.Zero(t, advanceShard(5011, 5011).LagMs)
}

func TestIdleShardHasNoLagOnceItsCursorIsConfirmed(t *testing.T) {
	h := newHarness(t, 1)
	generation := uint64(0)
	// reportIdle lets 10 s pass, in which the shard advances by step each second.
	reportIdle := func(step uint64, idleGenerations ...uint64) uint64 {
		for range 10 {
			h.sendRequest(&rootdiffv1.GroupHeartbeat{Member: "a", Shards: []uint32{0}, IdleShards: make([]uint32, len(idleGenerations)), IdleGenerations: idleGenerations})
			generation += step
			h.runRound(generation)
		}
		return h.getStatus().LagMs
	}
	reportIdle(1)
	require.NoError(t, h.confirm(buildCursor(0, 5)))
	require.EqualValues(t, 15_000, reportIdle(1, 8), "the cursor before the idle period is not confirmed")
	require.NoError(t, h.confirm(buildCursor(0, 8)))
	require.EqualValues(t, 3000, reportIdle(1, 8))
	require.Zero(t, reportIdle(0, 8))
	require.EqualValues(t, 10_000, reportIdle(1), "a write to the prefixes may be waiting")
}

func TestGroupWithoutMembersIsNeverCurrent(t *testing.T) {
	for _, ending := range []string{"leave", "kill", "kill and failover"} {
		h := newHarness(t, 1)
		p := h.startProcess("a", true)
		h.runRound(5)
		require.NoError(t, h.confirm(p.deliverBatch(0, 5)))
		require.NoError(t, p.renew())
		status := h.getStatus()
		require.True(t, status.IsOnline && !status.IsLagUnknown && status.LagMs == 0)
		switch ending {
		case "leave":
			p.leave()
			require.False(t, h.getStatus().IsOnline)
		case "kill and failover":
			h.replaceCoordinator()
		}
		for seconds := range uint64(10) {
			h.runRound(6)
			status = h.getStatus()
			require.EqualValues(t, 1, status.BehindShardCount, ending)
			require.Equal(t, 1000*(seconds+1), status.LagMs, ending)
		}
		require.False(t, status.IsOnline, ending)
	}
}

func TestShardIsBehindUntilItsSnapshotIsConfirmed(t *testing.T) {
	h := newHarness(t, 1)
	p := h.startProcess("a", false)
	h.runRound(5)
	start := p.leases.GetLease(0).NewReceipt(buildCursor(0, 5))
	start.StartsSnapshot = true
	middle := client.CursorInfo{InSnapshot: true, LastKey: []byte("k"), TargetPosition: client.Position{Epoch: 1, Generation: 5}}
	for index, receipt := range []wire.Receipt{start, p.leases.GetLease(0).NewReceipt(string(middle.GetCursor()))} {
		require.NoError(t, h.confirm(receipt.String()))
		h.runRound(5)
		status := h.getStatus()
		require.EqualValues(t, 1, status.BehindShardCount)
		require.EqualValues(t, 1000*(index+1), status.LagMs)
		require.Equal(t, receipt.StartsSnapshot, status.IsLagUnknown)
	}
	require.NoError(t, h.confirm(p.deliverBatch(0, 5)))
	require.Zero(t, h.getStatus().BehindShardCount)
}

func TestUnconfirmedShardLagsUnlessConfirmationIsOptional(t *testing.T) {
	for name, test := range map[string]struct {
		isOptional, storesCursors, confirmsOnce, expectsLag bool
	}{
		"proxy":                        {isOptional: true},
		"proxy after one confirmation": {isOptional: true, confirmsOnce: true, expectsLag: true},
		"own cursors":                  {expectsLag: true},
		"stored cursors":               {storesCursors: true, expectsLag: true},
	} {
		t.Run(name, func(t *testing.T) {
			h, generation := newHarness(t, 1), uint64(0)
			heartbeat := &rootdiffv1.GroupHeartbeat{Member: "a", Shards: []uint32{0}, IsConfirmationOptional: test.isOptional,
				StoresCursors: test.storesCursors, ProcessId: 1}
			if test.confirmsOnce {
				heartbeat.Cursors = []string{buildCursor(0, 1)}
			}
			for range 2 {
				for range 100 {
					require.NoError(t, h.sendRequest(heartbeat).Err)
					h.runRound(generation)
					heartbeat.Cursors = nil
					generation++
					if status := h.getStatus(); generation > 10 {
						require.Equal(t, test.expectsLag, status.LagMs > 0, "generation %d", generation)
						require.Equal(t, !test.confirmsOnce, status.IsLagUnknown)
					}
				}
				h.replaceCoordinator()
			}
		})
	}
}

func TestLagOfANewGroupCountsFromItsFirstHeartbeat(t *testing.T) {
	for _, firstGeneration := range []uint64{0, 1} {
		h := newHarness(t, 1)
		for generation := firstGeneration; generation < 30; generation++ {
			h.now = h.now.Add(time.Hour)
			h.coordinator.RecordGenerations([]uint64{generation}, h.now)
		}
		p := h.newProcess("a", false)
		for elapsedSeconds := range 3 {
			require.NoError(t, p.renew())
			require.EqualValues(t, 1000*elapsedSeconds, h.getStatus().LagMs, "first generation %d", firstGeneration)
			h.now = h.now.Add(time.Second)
		}
	}
}

func TestCursorOfAnEmptyShardKeepsItsAgeInANewGroup(t *testing.T) {
	h := newHarness(t, 1)
	for generation := range uint64(2) {
		h.coordinator.RecordGenerations([]uint64{generation}, h.now)
	}
	h.now = h.now.Add(time.Hour)
	for _, cursors := range [][]string{nil, {buildCursor(0, 0)}} {
		h.now = h.now.Add(time.Second)
		h.sendRequest(&rootdiffv1.GroupHeartbeat{Member: "a", Cursors: cursors})
	}
	require.EqualValues(t, (time.Hour + 2*time.Second).Milliseconds(), h.getStatus().LagMs)
}
