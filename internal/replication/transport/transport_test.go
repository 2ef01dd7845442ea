package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// runWithPair runs test in virtual time, with nodes 1 (sender) and 2 (receiver).
func runWithPair(t *testing.T, test func(t *testing.T, network *fakeNetwork, sender, receiver *testNode)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		network := newFakeNetwork(t)
		test(t, network, network.startNode(1), network.startNode(2))
	})
}

// sendSequence sends the next counter value to node 2 every 50 ms for duration.
func sendSequence(sender *testNode, class Class, counter *uint64, duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		*counter++
		sender.Send(2, class, binary.BigEndian.AppendUint64(nil, *counter))
	}
}

func requireLatestReceivedInOrder(t *testing.T, receiver *testNode, latest uint64) {
	t.Helper()
	var previous uint64
	for _, message := range receiver.getMessages() {
		actual := binary.BigEndian.Uint64(message)
		require.Greater(t, actual, previous)
		previous = actual
	}
	require.Equal(t, latest, previous)
}

func TestMessagesAreBatchedAndOrdered(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		network.setConditions(networkConditions{bytesPerSecond: 100 << 20})
		var expected [][]byte
		for index := range 10000 {
			body := fmt.Appendf(nil, "%d", index)
			expected = append(expected, slices.Clone(body))
			require.True(t, sender.Send(2, Bulk, body))
			clear(body)
		}
		time.Sleep(time.Second)
		require.Equal(t, expected, receiver.getMessages())
		require.EqualValues(t, 1, sender.Stats().SentBatches)
		require.Equal(t, []PeerEvent{PeerReachable}, sender.getEvents())
	})
}

func TestConnectionToFormerAddressIsReplaced(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var address atomic.Value
		address.Store("2")
		network := newFakeNetwork(t)
		sender := network.startNode(1, func(config *Config) {
			config.Resolve = func(NodeID) (string, bool) { return address.Load().(string), true }
		})
		receiver := network.startNode(2)
		var counter uint64
		sendSequence(sender, Control, &counter, time.Second)
		requireLatestReceivedInOrder(t, receiver, counter)

		address.Store("9")
		sendSequence(sender, Control, &counter, 2*time.Second)
		messageCount := len(receiver.getMessages())
		sendSequence(sender, Control, &counter, time.Second)
		require.Len(t, receiver.getMessages(), messageCount)

		address.Store("2")
		sendSequence(sender, Control, &counter, time.Second)
		requireLatestReceivedInOrder(t, receiver, counter)
	})
}

func TestScenarioOversizedMessage(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *fakeNetwork, sender, receiver *testNode) {
		data := make([]byte, MaxMessageBytes+1)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		require.False(t, sender.Send(2, Bulk, data))
		expected := [][]byte{data[:1], data[:MaxMessageBytes], {}, data[1 : 3<<20], data[2:100]}
		for _, message := range expected {
			require.True(t, sender.Send(2, Bulk, message))
		}
		time.Sleep(time.Second)
		require.True(t, slices.EqualFunc(expected, receiver.getMessages(), bytes.Equal))
	})
}

func TestControlMessageOvertakesBulkQueue(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		network.setConditions(networkConditions{bytesPerSecond: 1 << 20})
		sender.Send(2, Bulk, make([]byte, 4<<20))
		time.Sleep(100 * time.Millisecond)
		sender.Send(2, Control, []byte("heartbeat"))
		time.Sleep(10 * time.Millisecond)
		require.Equal(t, [][]byte{[]byte("heartbeat")}, receiver.getMessages())
	})
}

func TestQueueIsBounded(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, _ *testNode) {
		network.setConditions(networkConditions{partitioned: true})
		message := make([]byte, 1<<20)
		for range 3 {
			require.True(t, sender.Send(2, Control, message))
		}
		require.False(t, sender.Send(2, Control, message))
		time.Sleep(2 * connectTimeout)
		require.EqualValues(t, 4, sender.Stats().DroppedMessages)
		require.Equal(t, []PeerEvent{PeerUnreachable}, sender.getEvents())
	})
}

func TestScenarioLongOutageBackoff(t *testing.T) {
	for class := range classCount {
		runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
			var counter uint64
			for _, outage := range []time.Duration{5 * time.Minute, 2050 * time.Millisecond, 3100 * time.Millisecond, 2150 * time.Millisecond} {
				sendSequence(sender, class, &counter, time.Second)
				network.setConditions(networkConditions{partitioned: true})
				sendSequence(sender, class, &counter, outage)
				if events := sender.getEvents(); class == Probe {
					require.Empty(t, events)
				} else {
					require.Equal(t, PeerUnreachable, events[len(events)-1])
				}
				network.setConditions(networkConditions{})
				sendSequence(sender, class, &counter, attemptInterval+50*time.Millisecond)
				requireLatestReceivedInOrder(t, receiver, counter)
			}
			require.NotContains(t, sender.getEvents(), PeerGone)
		})
	}
}

func TestBulkLinkWithoutOutstandingProbeIsReplacedAfterPartition(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 3 * time.Second, 20 * time.Second} {
		runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
			var counter uint64
			sendSequence(sender, Bulk, &counter, time.Second)
			sendSequence(sender, Control, &counter, time.Second)
			network.setConditions(networkConditions{partitioned: true})
			sendSequence(sender, Control, &counter, outage)
			network.setConditions(networkConditions{})
			sendSequence(sender, Control, &counter, attemptInterval+50*time.Millisecond)
			sendSequence(sender, Bulk, &counter, 50*time.Millisecond)
			requireLatestReceivedInOrder(t, receiver, counter)
		})
	}
}

func TestRepeatedPausesCauseNoReconnectStorm(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		var counter uint64
		sendSequence(sender, Control, &counter, time.Second)
		for range 60 {
			network.setConditions(networkConditions{pausedUntil: time.Now().Add(900 * time.Millisecond), bytesPerSecond: 100 << 10})
			sendSequence(sender, Control, &counter, time.Second)
		}
		requireLatestReceivedInOrder(t, receiver, counter)
		require.LessOrEqual(t, network.getDialCount(), 10)
		require.LessOrEqual(t, sender.Stats().OpenedStreams, uint64(2))
	})
}

func TestLargeMessageCrossesSlowNetwork(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		network.setConditions(networkConditions{bytesPerSecond: 100 << 10})
		// Like Raft, the test sends again after each reported loss.
		for eventCount, end := -1, time.Now().Add(time.Minute); len(receiver.getMessages()) == 0; time.Sleep(time.Second) {
			require.True(t, time.Now().Before(end), "the message did not arrive")
			if actual := len(sender.getEvents()); actual != eventCount {
				eventCount = actual
				sender.Send(2, Bulk, make([]byte, 1<<20))
			}
		}
	})
}

func TestStoppedPeerIsReportedAndRedialled(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		var counter uint64
		sendSequence(sender, Control, &counter, time.Second)
		receiver.stopProcess()
		time.Sleep(firstRetryDelay)
		require.Equal(t, []PeerEvent{PeerReachable, PeerUnreachable, PeerGone}, sender.getEvents())
		require.ErrorIs(t, sender.SendSnapshot(t.Context(), 2, nil, writeBytes(nil)), ErrUnreachable)

		sendSequence(sender, Control, &counter, 10*time.Second)
		require.Less(t, network.getDialCount(), 70)
		receiver = network.startNode(2)
		sendSequence(sender, Control, &counter, attemptInterval+50*time.Millisecond)
		requireLatestReceivedInOrder(t, receiver, counter)
	})
}

func TestReceiverDetectsStoppedSender(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		var counter uint64
		sendSequence(sender, Bulk, &counter, time.Second)
		sender.stopProcess()
		time.Sleep(firstRetryDelay)
		require.Equal(t, []PeerEvent{PeerGone}, receiver.getEvents())

		time.Sleep(2 * dialIdleTimeout)
		require.Zero(t, receiver.Stats().ActiveLinks)
		sendSequence(network.startNode(1), Bulk, &counter, time.Second)
		requireLatestReceivedInOrder(t, receiver, counter)
	})
}

func TestIdleLinkClosesAndReopens(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, sender, receiver *testNode) {
		var counter uint64
		sendSequence(sender, Bulk, &counter, time.Second)
		require.Equal(t, 1, sender.Stats().ActiveLinks)
		time.Sleep(sender.config.IdleTimeout + time.Second)
		require.Zero(t, sender.Stats().ActiveLinks)
		require.Equal(t, 1, network.getDialCount())

		sendSequence(sender, Bulk, &counter, time.Second)
		require.Len(t, receiver.getMessages(), int(counter))
		require.NotContains(t, sender.getEvents(), PeerUnreachable)
	})
}

func TestUnknownPeerAndClosedTransportAreRefused(t *testing.T) {
	runWithPair(t, func(t *testing.T, _ *fakeNetwork, sender, _ *testNode) {
		require.ErrorContains(t, sender.SendSnapshot(t.Context(), 0, nil, writeBytes(nil)), "node 0 has no known address")
		sender.Close()
		require.False(t, sender.Send(2, Control, nil))
	})
}

func TestMismatchedPeerIsRefused(t *testing.T) {
	runWithPair(t, func(t *testing.T, network *fakeNetwork, _, receiver *testNode) {
		foreign := network.startNode(3, func(config *Config) { config.ClusterID = "cluster-b" })
		misdirected := network.startNode(4, func(config *Config) { config.Resolve = func(NodeID) (string, bool) { return "2", true } })
		foreign.Send(2, Control, []byte("message"))
		misdirected.Send(5, Control, []byte("message"))
		err := foreign.SendSnapshot(t.Context(), 2, nil, writeBytes(nil))
		require.ErrorContains(t, err, `expected cluster ID "cluster-a", actual "cluster-b"`)
		err = misdirected.SendSnapshot(t.Context(), 5, nil, writeBytes(nil))
		require.ErrorContains(t, err, "expected destination node 2, actual 5")
		time.Sleep(time.Second)
		require.Empty(t, receiver.getMessages())

		hello := foreign.buildHello(3)
		hello.ProtocolVersion++
		require.ErrorContains(t, foreign.checkHello(hello), "expected peer protocol version 5, actual 6")
	})
}

// startLoopbackPair starts nodes 1 and 2 on TCP. A nil handler means the receiver itself.
func startLoopbackPair(t testing.TB, handler Handler) (sender, receiver *testNode) {
	var listeners [2]net.Listener
	for index := range listeners {
		var err error
		listeners[index], err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
	}
	resolve := func(id NodeID) (string, bool) { return listeners[id-1].Addr().String(), true }
	sender, receiver = &testNode{}, &testNode{}
	if handler == nil {
		handler = receiver
	}
	sender.start(t, listeners[0], Config{NodeID: 1, Resolve: resolve}, sender)
	receiver.start(t, listeners[1], Config{NodeID: 2, Resolve: resolve}, handler)
	return sender, receiver
}

func TestRefusedTCPConnectionIsPeerGone(t *testing.T) {
	sender, receiver := startLoopbackPair(t, nil)
	sender.Send(2, Control, []byte("message"))
	require.Eventually(t, func() bool { return len(receiver.getMessages()) == 1 }, time.Minute, time.Millisecond)
	receiver.stopProcess()
	require.Eventually(t, func() bool { return slices.Contains(sender.getEvents(), PeerGone) }, time.Minute, time.Millisecond)
}

type countingHandler struct {
	testNode
	count  atomic.Int64
	signal chan struct{}
}

func (handler *countingHandler) HandleMessages(_ NodeID, messages [][]byte) {
	handler.count.Add(int64(len(messages)))
	wait.Notify(handler.signal)
}

func BenchmarkSend(b *testing.B) {
	for _, load := range []struct{ messageBytes, maxInFlight int }{{100, 1}, {100, 4096}, {8 << 10, 256}} {
		b.Run(fmt.Sprintf("bytes=%d/inFlight=%d", load.messageBytes, load.maxInFlight), func(b *testing.B) {
			handler := &countingHandler{signal: make(chan struct{}, 1)}
			sender, _ := startLoopbackPair(b, handler)
			message := make([]byte, load.messageBytes)
			b.SetBytes(int64(len(message)))
			for sentCount := int64(1); b.Loop(); sentCount++ {
				sender.Send(2, Bulk, message)
				for sentCount-handler.count.Load() >= int64(load.maxInFlight) {
					<-handler.signal
				}
			}
		})
	}
}
