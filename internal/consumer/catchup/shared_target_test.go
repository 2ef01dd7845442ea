package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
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
