package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const lateTickInterval = 3 * wire.MinPushHeartbeatInterval

func (s *delayedStream) runLateTick() {
	time.Sleep(lateTickInterval)
	s.hub.handleTick(lateTickInterval - monitorInterval)
}

// tpush-2.
func TestSilentPushStreamEndsAlthoughEveryTickIsLate(t *testing.T) {
	runDelayedStream(t, 24*time.Hour, func(t *testing.T, s *delayedStream) {
		s.hub.failedAt, s.hub.probedAt, s.stream.probe = map[uint32]time.Duration{}, map[uint32]time.Duration{}, new(rootdiffv1.PageRead)
		require.NoError(t, s.deliverHeartbeat(1))
		for range maxHeartbeatDelay / monitorInterval {
			s.runLateTick()
			require.False(t, s.hasEnded)
		}
		s.runLateTick()
		synctest.Wait() // gRPC has a data race if the probe starts its call while the idle connection is closed.
		require.True(t, s.hasEnded)
		require.Contains(t, s.hub.failedAt, s.stream.nodeID)
	})
}

// The stream falls behind by more than maxPushDelay, and most ticks see no message.
func TestLateTicksKeepAPushStreamThatDelivers(t *testing.T) {
	runDelayedStream(t, 24*time.Hour, func(t *testing.T, s *delayedStream) {
		for number := 1; number <= 10; number++ {
			require.NoError(t, s.deliverHeartbeat(number))
			for range maxHeartbeatDelay / monitorInterval {
				s.runLateTick()
			}
			require.False(t, s.hasEnded)
		}
	})
}
