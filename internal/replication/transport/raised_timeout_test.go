package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func TestRaisedTimeoutDoesNotOutlastPacketLoss(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		var lossStart atomic.Pointer[time.Time]
		sender.getUnacknowledgedTime = func(net.Conn) time.Duration {
			if start := lossStart.Load(); start != nil {
				return time.Since(*start)
			}
			return 0
		}
		// Pauses of the peer raise the timeout.
		var counter uint64
		sendSequence(sender, Bulk, &counter, time.Second)
		for range 5 {
			network.setConditions(networkConditions{pausedUntil: time.Now().Add(7 * time.Second), bytesPerSecond: 100 << 10})
			sendSequence(sender, Bulk, &counter, 8*time.Second)
		}
		lossStart.Store(new(time.Now()))
		network.setConditions(networkConditions{partitioned: true})
		network.setConditions(networkConditions{})
		sendSequence(sender, Bulk, &counter, 2*time.Second)
		requireLatestReceivedInOrder(t, receiver, counter)
	})
}
