package transport

import (
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fakeNetwork is an in-memory network for synctest bubbles, so the durations in
// these tests are virtual and exact.
type fakeNetwork struct {
	t   *testing.T
	ctx context.Context

	mutex      sync.Mutex
	listeners  map[string]*bufconn.Listener
	conditions networkConditions
	// partitionCount silences older connections indefinitely, as TCP's retransmission
	// backoff nearly does.
	partitionCount int
	dialCount      int
}

type networkConditions struct {
	partitioned    bool
	bytesPerSecond int       // per connection and direction; 0 is unlimited
	pausedUntil    time.Time // connections are accepted, but no data is delivered
}

func newFakeNetwork(t *testing.T) *fakeNetwork {
	return &fakeNetwork{t: t, ctx: t.Context(), listeners: map[string]*bufconn.Listener{}}
}

func (network *fakeNetwork) setConditions(conditions networkConditions) {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	network.conditions = conditions
	if conditions.partitioned {
		network.partitionCount++
	}
}

func (network *fakeNetwork) getDialCount() int {
	network.mutex.Lock()
	defer network.mutex.Unlock()
	return network.dialCount
}

func (network *fakeNetwork) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	network.mutex.Lock()
	network.dialCount++
	listener, partitioned, partitionCount := network.listeners[address], network.conditions.partitioned, network.partitionCount
	network.mutex.Unlock()
	if partitioned {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if listener == nil {
		return nil, syscall.ECONNREFUSED
	}
	serverSide, err := listener.DialContext(ctx)
	if err != nil {
		return nil, syscall.ECONNREFUSED
	}
	clientSide, proxySide := net.Pipe()
	go network.forwardBytes(serverSide, proxySide, partitionCount)
	go network.forwardBytes(proxySide, serverSide, partitionCount)
	return clientSide, nil
}

func (network *fakeNetwork) forwardBytes(destination, source net.Conn, partitionCount int) {
	defer destination.Close()
	defer source.Close()
	buffer := make([]byte, 16<<10)
	for {
		count, err := source.Read(buffer)
		network.mutex.Lock()
		conditions, silent := network.conditions, network.partitionCount != partitionCount
		network.mutex.Unlock()
		delay := max(0, time.Until(conditions.pausedUntil))
		if silent {
			delay = time.Hour
		} else if conditions.bytesPerSecond > 0 {
			delay += time.Duration(count) * time.Second / time.Duration(conditions.bytesPerSecond)
		}
		select {
		case <-time.After(delay):
		case <-network.ctx.Done():
			return
		}
		if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
			return
		}
	}
}

func (network *fakeNetwork) startNode(id NodeID, adjustments ...func(*Config)) *testNode {
	listener := bufconn.Listen(64 << 10)
	network.mutex.Lock()
	network.listeners[strconv.Itoa(int(id))] = listener
	network.mutex.Unlock()
	config := Config{
		NodeID: id, Dial: network.dialAddress,
		Resolve: func(id NodeID) (string, bool) { return strconv.Itoa(int(id)), id != 0 },
	}
	node := &testNode{}
	node.start(network.t, listener, config, node, adjustments...)
	return node
}

// testNode is a transport, its server, and a Handler that records its input.
type testNode struct {
	*GRPC
	server *grpc.Server

	mutex           sync.Mutex
	messages        [][]byte
	events          []PeerEvent
	receiveSnapshot func(header []byte, body io.Reader) error
}

func (node *testNode) start(t testing.TB, listener net.Listener, config Config, handler Handler, adjustments ...func(*Config)) {
	config.ClusterID, config.Logger = "cluster-a", slog.New(slog.DiscardHandler)
	for _, adjust := range adjustments {
		adjust(&config)
	}
	node.GRPC, node.server = NewGRPC(config), grpc.NewServer(append(rpc.NewServerOptions(), rpc.NewFramedServerOptions(nil, nil)...)...)
	node.Register(node.server)
	node.Start(handler)
	go func() { _ = node.server.Serve(listener) }()
	t.Cleanup(node.stopProcess)
}

func (node *testNode) stopProcess() {
	node.server.Stop()
	node.Close()
}

func (node *testNode) HandleMessages(_ NodeID, messages [][]byte) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.messages = append(node.messages, messages...)
}

func (node *testNode) HandleSnapshot(_ context.Context, _ NodeID, header []byte, body io.Reader) error {
	node.mutex.Lock()
	receive := node.receiveSnapshot
	node.mutex.Unlock()
	return receive(header, body)
}

func (node *testNode) HandlePeerEvent(_ NodeID, event PeerEvent) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.events = append(node.events, event)
}

func (node *testNode) setSnapshotReceiver(receive func(header []byte, body io.Reader) error) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.receiveSnapshot = receive
}

func (node *testNode) getMessages() [][]byte {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return slices.Clone(node.messages)
}

func (node *testNode) getEvents() []PeerEvent {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return slices.Clone(node.events)
}
