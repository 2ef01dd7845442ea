package transport

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func hasLargeMessage(receiver *testNode) bool {
	return slices.ContainsFunc(receiver.getMessages(), func(message []byte) bool { return len(message) == 1<<20 })
}

func TestLargeMessageOutlastsLossesOfTheControlConnection(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		sender.isDelivering = func(net.Conn) bool { return true }
		network.setConditions(networkConditions{bytesPerSecond: 100 << 10})
		sender.Send(2, Bulk, make([]byte, 1<<20))
		control := &sender.getPeer(2).links[Control]
		var counter uint64
		for range 24 {
			sendSequence(sender, Control, &counter, 500*time.Millisecond)
			control.mutex.Lock()
			session := control.session
			control.mutex.Unlock()
			session.cancel(net.ErrClosed)
		}
		require.True(t, hasLargeMessage(receiver), "a message that needs 10 s has not arrived after 12 s")
	})
}

func TestPartitionDuringALargeMessageEndsItsConnection(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		var isCut atomic.Bool
		sender.isDelivering = func(net.Conn) bool { return !isCut.Load() }
		network.setConditions(networkConditions{bytesPerSecond: 100 << 10})
		sender.Send(2, Bulk, make([]byte, 1<<20))
		time.Sleep(5 * time.Second)
		isCut.Store(true)
		network.setConditions(networkConditions{partitioned: true})
		network.setConditions(networkConditions{})
		var counter uint64
		sendSequence(sender, Bulk, &counter, 1500*time.Millisecond)
		requireLatestReceivedInOrder(t, receiver, counter)
	})
}

func TestBulkStatusTellsASlowLinkFromLostPackets(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, _ *testNode) {
		var isCut atomic.Bool
		sender.isDelivering = func(net.Conn) bool { return !isCut.Load() }
		sender.getUnacknowledgedTime = func(net.Conn) time.Duration {
			if isCut.Load() {
				return time.Millisecond
			}
			return 0
		}
		network.setConditions(networkConditions{bytesPerSecond: 100 << 10})
		sender.Send(2, Bulk, make([]byte, 1<<20))
		time.Sleep(700 * time.Millisecond)
		require.Zero(t, sender.GetBulkStatus(2), "so far, lost packets would look the same")
		time.Sleep(time.Second)
		require.Equal(t, BulkStatus{IsDelivering: true}, sender.GetBulkStatus(2))

		isCut.Store(true)
		network.setConditions(networkConditions{partitioned: true})
		time.Sleep(time.Second + tickInterval/2)
		status := sender.GetBulkStatus(2)
		require.False(t, status.IsDelivering)
		require.Greater(t, status.StallTime, time.Second)
		network.setConditions(networkConditions{})
		time.Sleep(2 * time.Second)
		require.Zero(t, sender.GetBulkStatus(2))
	})
}

// The backlog follows an acknowledged probe within probeInterval, and exceeds what gRPC and the socket accept.
func TestWriterThatIsBlockedByASmallBacklogTimesOut(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, _ *testNode) {
		sender.Send(2, Bulk, []byte("connect"))
		time.Sleep(time.Second)
		sender.Send(2, Bulk, []byte("probe"))
		time.Sleep(time.Millisecond)
		network.setConditions(networkConditions{partitioned: true})
		for range 12 {
			sender.Send(2, Bulk, make([]byte, 20<<10))
			time.Sleep(time.Millisecond)
		}
		var counter uint64
		sendSequence(sender, Bulk, &counter, 3*time.Second)
		require.NotZero(t, sender.counters.stalledStreams.Load())
	})
}

// A TLS handshake has large packets, so a link that loses those never gets a session.
func TestBulkStatusReportsOnlyRetransmittedHandshakesWhileDialling(t *testing.T) {
	pauseDelivery := func(network *fakeNetwork, _ *testNode) {
		network.setConditions(networkConditions{pausedUntil: time.Now().Add(time.Hour)})
	}
	partitionNetwork := func(network *fakeNetwork, _ *testNode) { network.setConditions(networkConditions{partitioned: true}) }
	stopReceiver := func(_ *fakeNetwork, receiver *testNode) { receiver.stopProcess() }
	for name, test := range map[string]struct {
		injectFault                           func(network *fakeNetwork, receiver *testNode)
		unacknowledgedTime, expectedStallTime time.Duration
	}{
		"handshake is retransmitted":              {pauseDelivery, time.Second, time.Second},
		"handshake is acknowledged without reply": {pauseDelivery, 0, 0},
		"only the old session is retransmitted":   {partitionNetwork, time.Second, 0},
		"connections are refused":                 {stopReceiver, time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
				sender.getUnacknowledgedTime = func(net.Conn) time.Duration { return test.unacknowledgedTime }
				var counter uint64
				sendSequence(sender, Bulk, &counter, time.Second)
				test.injectFault(network, receiver)
				sendSequence(sender, Bulk, &counter, 2*time.Second)
				for range 30 {
					sendSequence(sender, Bulk, &counter, time.Second)
					require.Equal(t, BulkStatus{StallTime: test.expectedStallTime}, sender.GetBulkStatus(2))
				}
				network.setConditions(networkConditions{})
				sendSequence(sender, Bulk, &counter, 3*time.Second)
				require.Zero(t, sender.GetBulkStatus(2))
			})
		})
	}
}

func TestOnlyARecentLargeBulkBatchIsReported(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *fakeNetwork, sender, _ *testNode) {
		sender.Send(2, Bulk, make([]byte, 100))
		sender.Send(2, Control, make([]byte, 2*largeBatchBytes))
		time.Sleep(500 * time.Millisecond)
		require.False(t, sender.HasSentLargeBatch(2))
		sender.Send(2, Bulk, make([]byte, 2*largeBatchBytes))
		time.Sleep(500 * time.Millisecond)
		require.True(t, sender.HasSentLargeBatch(2))
		time.Sleep(time.Second)
		require.False(t, sender.HasSentLargeBatch(2))
	})
}
