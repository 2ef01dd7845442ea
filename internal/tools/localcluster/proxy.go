package localcluster

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/linkfault"
)

const (
	// maxChunkBytes and maxQueuedChunks bound the bytes in flight in one direction of a connection.
	maxChunkBytes   = 128 << 10
	minChunkBytes   = 2 << 10
	maxQueuedChunks = 128
	reopenInterval  = 5 * time.Millisecond
	// retransmissionDelay is the minimum retransmission timeout of Linux.
	retransmissionDelay = 200 * time.Millisecond
)

// chunk is the result of one read.
type chunk struct {
	data    []byte
	dueTime time.Time
}

// addProxy forwards connections from address to the node at index, which listens on target. Once the
// node has refused a connection, so does the proxy until the node listens again, because peers take
// a refusal as the sign that a process is gone.
func (n *Network) addProxy(index int, address, target string) error {
	listener, err := net.Listen("tcp4", address)
	if err != nil {
		return err
	}
	n.workers.Go(func() {
		for listener != nil {
			n.acceptConnections(listener, index, target)
			listener = n.reopenListener(address, target)
		}
	})
	return nil
}

// acceptConnections returns with listener closed.
func (n *Network) acceptConnections(listener net.Listener, index int, target string) {
	closeListener := func() { _ = listener.Close() }
	defer context.AfterFunc(n.ctx, closeListener)()
	defer closeListener()
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		n.workers.Go(func() { n.serveConnection(caller.(*net.TCPConn), index, target, closeListener) })
	}
}

// reopenListener listens on address once target accepts connections. It returns nil after close.
func (n *Network) reopenListener(address, target string) net.Listener {
	for ; n.ctx.Err() == nil; time.Sleep(reopenInterval) {
		if probe, err := net.Dial("tcp4", target); err == nil {
			_ = probe.Close()
			if listener, err := net.Listen("tcp4", address); err == nil {
				return listener
			}
		}
	}
	return nil
}

func (n *Network) serveConnection(caller *net.TCPConn, index int, target string, onRefusal func()) {
	defer caller.Close()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	inbound := linkfault.Link{From: identifyCaller(caller.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()), To: index}
	outbound := inbound.Reverse()
	// A TCP handshake needs both directions.
	if !n.waitUntilOpen(ctx, inbound) || !n.waitUntilOpen(ctx, outbound) {
		return
	}
	callee, err := new(net.Dialer).DialContext(ctx, "tcp4", target)
	if err != nil {
		onRefusal()
		_ = caller.SetLinger(0) // A reset is the nearest equivalent of a refused connection.
		return
	}
	var directions sync.WaitGroup
	directions.Go(func() { n.forwardBytes(ctx, inbound, caller, callee); cancel() })
	directions.Go(func() { n.forwardBytes(ctx, outbound, callee, caller); cancel() })
	<-ctx.Done()
	_ = caller.Close()
	_ = callee.Close()
	directions.Wait()
}

// forwardBytes copies source to destination, subject to the faults on l. It returns when ctx ends
// or the end of source has crossed the link.
func (n *Network) forwardBytes(ctx context.Context, l linkfault.Link, source, destination net.Conn) {
	chunks := make(chan chunk, maxQueuedChunks)
	n.workers.Go(func() { n.readChunks(ctx, l, source, chunks) })
	for next := range chunks {
		wait.Sleep(ctx, time.Until(next.dueTime))
		for n.GetFaults().DrawLoss(l) && wait.Sleep(ctx, retransmissionDelay) {
		}
		if !n.waitUntilOpen(ctx, l) {
			return
		}
		// After a failed write the other direction reports the close, once its own link is open.
		_, _ = destination.Write(next.data)
	}
	n.waitUntilOpen(ctx, l)
}

func (n *Network) readChunks(ctx context.Context, l linkfault.Link, source net.Conn, chunks chan<- chunk) {
	defer close(chunks)
	var buffer []byte
	bufferSize := minChunkBytes
	for {
		if len(buffer) < bufferSize/2 {
			bufferSize = min(2*bufferSize, maxChunkBytes)
			buffer = make([]byte, bufferSize)
		}
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		select {
		case chunks <- chunk{buffer[:size], time.Now().Add(n.GetFaults().GetDelay(l))}:
			buffer = buffer[size:]
		case <-ctx.Done():
			return
		}
	}
}
