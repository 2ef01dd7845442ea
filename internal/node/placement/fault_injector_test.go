package placement

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

const (
	// connectTimeout is that of rpc.NewDialer.
	connectTimeout = 400 * time.Millisecond
	// connectionCostFactor is the service time of a new connection, in requests.
	connectionCostFactor = 4
)

// faults describes the network and the speed of the nodes. Its maps are keyed by address and immutable.
type faults struct {
	// isInMinority selects the nodes that exchange no packets with the others.
	isInMinority map[string]bool
	// requestCosts is the service time of a request. A node serves requests and connections in one queue.
	requestCosts map[string]time.Duration
	// requestLatencies delays each request without occupying the queue.
	requestLatencies map[string]time.Duration
}

// trafficCounts counts the agents' traffic, by address.
type trafficCounts struct{ dials, acceptedConnections, requests map[string]int }

// faultInjector has no faults and counts nothing until the first call of setFaults.
type faultInjector struct {
	mutex sync.Mutex // Guards the fields below.
	faults
	replaced  chan struct{} // Closed by the next setFaults.
	busyUntil map[string]time.Time
	counts    *trafficCounts
}

// setFaults replaces the faults, and returns the traffic since the previous call.
func (f *faultInjector) setFaults(next faults) (counts *trafficCounts) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	counts = f.counts
	if counts == nil {
		f.busyUntil = map[string]time.Time{}
	} else {
		close(f.replaced)
	}
	f.faults, f.replaced, f.counts = next, make(chan struct{}), &trafficCounts{map[string]int{}, map[string]int{}, map[string]int{}}
	return counts
}

func (f *faultInjector) checkPartition(source, target string) (isPartitioned bool, replaced <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isInMinority[source] != f.isInMinority[target], f.replaced
}

// enqueueWork returns when address will have served work worth requestCount requests. It requires f.mutex.
func (f *faultInjector) enqueueWork(address string, requestCount int) time.Time {
	f.busyUntil[address] = time.Now().Add(max(time.Until(f.busyUntil[address]), 0) + time.Duration(requestCount)*f.requestCosts[address])
	return f.busyUntil[address]
}

func (f *faultInjector) delayRequest(address string) {
	var delay time.Duration
	f.mutex.Lock()
	if f.counts != nil {
		f.counts.requests[address]++
		delay = time.Until(f.enqueueWork(address, 1)) + f.requestLatencies[address]
	}
	f.mutex.Unlock()
	time.Sleep(delay)
}

func (f *faultInjector) dial(ctx context.Context, source, target string, dial rpc.Dialer) (net.Conn, error) {
	if isPartitioned, _ := f.checkPartition(source, target); isPartitioned {
		wait.Sleep(ctx, connectTimeout)
		return nil, fmt.Errorf("%s: no handshake within %s", target, connectTimeout)
	}
	connection, err := dial(ctx, target)
	if err != nil {
		return nil, err
	}
	c := &faultyConnection{Conn: connection, injector: f, source: source, target: target}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

// meterDialer counts the connections of dial, which must come from f.dial, and charges their service time.
func (f *faultInjector) meterDialer(source string, dial rpc.Dialer) rpc.Dialer {
	return func(ctx context.Context, target string) (net.Conn, error) {
		connection, err := dial(ctx, target)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.counts != nil {
			f.counts.dials[source]++
			if err == nil {
				f.counts.acceptedConnections[target]++
				connection.(*faultyConnection).acceptedAt = f.enqueueWork(target, connectionCostFactor)
			}
		}
		return connection, err
	}
}

// faultyConnection is the dialling end of a connection. It is silent until acceptedAt and during a partition.
type faultyConnection struct {
	net.Conn
	injector       *faultInjector
	source, target string
	acceptedAt     time.Time
	ctx            context.Context
	cancel         context.CancelFunc
}

func (c *faultyConnection) waitUntilDeliverable() {
	for wait.Sleep(c.ctx, time.Until(c.acceptedAt)) {
		isPartitioned, replaced := c.injector.checkPartition(c.source, c.target)
		if !isPartitioned {
			return
		}
		select {
		case <-replaced:
		case <-c.ctx.Done():
		}
	}
}

func (c *faultyConnection) Read(buffer []byte) (int, error) {
	defer c.waitUntilDeliverable()
	return c.Conn.Read(buffer)
}

func (c *faultyConnection) Write(data []byte) (int, error) {
	c.waitUntilDeliverable()
	return c.Conn.Write(data)
}

func (c *faultyConnection) Close() error {
	defer c.cancel()
	return c.Conn.Close()
}

// stallingTransport stands for any call that blocks a Raft worker, such as a read of the log.
type stallingTransport struct {
	transport.Transport
	node *testNode
}

func (t stallingTransport) Send(to transport.NodeID, class transport.Class, message []byte) bool {
	if stall := t.node.raftStall.Load(); stall != nil {
		<-*stall
	}
	return t.Transport.Send(to, class, message)
}
