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
