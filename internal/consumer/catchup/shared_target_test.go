package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestTargetIsSharedOnlyWithinTheRetentionMargin(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		s.retention.Period = 15 * time.Second
		request := &rootdiffv1.PageRead{From: s.publishKeys(50, 1), MaxBytes: 10 * valueBytes, AcceptsEarlierTo: true}
		s.publishKeys(50, farDistance+1)
		consumer := s.openConsumer()
		require.False(t, consumer.readPage(request).IsToEarlier)
		s.publishKeys(1, 1)
		require.True(t, consumer.readPage(request).IsToEarlier)
		time.Sleep(wire.GetRetentionMargin(s.retention.Period))
		require.False(t, consumer.readPage(request).IsToEarlier)
	})
}

func TestRaisedRetentionDoesNotExtendASharedTarget(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		request := &rootdiffv1.PageRead{From: s.publishKeys(50, 1), MaxBytes: 10 * valueBytes, AcceptsEarlierTo: true}
		s.publishKeys(50, farDistance+1)
		consumer := s.openConsumer()
		consumer.readPage(request)
		s.publishKeys(1, 1)
		time.Sleep(wire.GetRetentionMargin(0))
		s.retention = wire.RetentionPolicy{Period: 24 * time.Hour, RaisedAt: time.Now()}
		require.False(t, consumer.readPage(request).IsToEarlier)
	})
}

func TestDiffsFromDifferentRootsShareEqualChanges(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		initial, first, second := s.store.GetCurrentRoot().ToProto(), s.publishKeys(50, 1), s.publishKeys(50, 1)
		to, consumer := s.publishKeys(50, farDistance+1), s.openConsumer()
		readChanges := func(from *rootdiffv1.Root, hasOldValues bool) []byte {
			result := consumer.readPage(&rootdiffv1.PageRead{From: from, To: to, OldValues: hasOldValues, AcceptsCompression: true})
			require.True(t, result.Done && result.IsCompressed && result.ChangeCount == 50)
			return result.Changes
		}
		expected := readChanges(first, false)
		require.Equal(t, expected, readChanges(second, false))
		require.NotEqual(t, expected, readChanges(initial, false), "these are additions")
		require.NotEqual(t, readChanges(first, true), readChanges(second, true))
		require.EqualValues(t, 1, s.service.Stats().SharedPages)
	})
}

func TestLongDiffsGetCoresInProportionToTheWrites(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		from, to := s.publishKeys(1, 1), s.publishKeys(5000, farDistance+1)
		for range 1100 {
			time.Sleep(time.Millisecond)
			s.controller.Observe(time.Now(), admission.CommitStage, time.Second)
		}
		scheduler, consumer := s.service.config.Scheduler, s.openConsumer()
		floor := scheduler.GetCoreLimit(bulk)
		consumer.readPage(&rootdiffv1.PageRead{To: to, MaxChanges: 1})
		require.Equal(t, floor, scheduler.GetCoreLimit(bulk), "a snapshot does not fall behind")
		consumer.readPage(&rootdiffv1.PageRead{From: from, To: to, MaxChanges: 1})
		require.InDelta(t, floor+2500*catchUpCostPerChange.Seconds(), scheduler.GetCoreLimit(bulk), 1e-6)
	})
}
