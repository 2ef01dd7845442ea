package transport

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

const (
	// snapshotChunkBytes is the unit of progress: a link must carry one chunk per
	// stall timeout.
	snapshotChunkBytes = 64 << 10
	// progressReportsPerTimeout is how often the receiver reports within a stall timeout.
	progressReportsPerTimeout = 5
)

// SendSnapshot implements Transport. A stall interrupts the writes of writeBody,
// and SendSnapshot returns after writeBody does.
func (t *GRPC) SendSnapshot(ctx context.Context, to NodeID, header []byte, writeBody func(io.Writer) error) error {
	ctx, cancel := t.deriveContext(ctx)
	defer cancel(nil)
	if err := t.streamSnapshot(ctx, cancel, to, header, writeBody); err != nil {
		return fmt.Errorf("send snapshot to node %d: %w", to, cmp.Or(context.Cause(ctx), err))
	}
	return nil
}

func (t *GRPC) streamSnapshot(ctx context.Context, cancel context.CancelCauseFunc, to NodeID, header []byte, writeBody func(io.Writer) error) error {
	connection, err := t.dialPeer(ctx, to)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	defer connection.closeSocket()
	timeout := t.config.SnapshotStallTimeout
	stallTimer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w: no progress for %v", ErrStalled, timeout)) })
	defer stallTimer.Stop()
	stream, err := peerpb.NewTransportClient(connection).StreamSnapshot(ctx)
	if err != nil {
		return err
	}

	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		chunks := &chunkWriter{transport: t, stream: stream}
		// If the stream itself failed, Recv reports the cause.
		if err := chunks.writeSnapshot(to, header, writeBody); err != nil && !chunks.hasStreamEnded {
			cancel(err)
		}
	})
	for {
		progress, err := stream.Recv()
		if err != nil {
			cancel(err)
			return err
		}
		if progress.Finished {
			// This interrupts the writer if the handler did not read the whole body.
			cancel(nil)
			return nil
		}
		stallTimer.Reset(timeout)
	}
}

type chunkWriter struct {
	transport      *GRPC
	stream         peerpb.Transport_StreamSnapshotClient
	hasStreamEnded bool
}

func (w *chunkWriter) writeSnapshot(to NodeID, header []byte, writeBody func(io.Writer) error) error {
	if err := w.sendChunk(&peerpb.TransportSnapshotChunk{Hello: w.transport.buildHello(to), Data: header}); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(w, snapshotChunkBytes)
	if err := writeBody(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return w.stream.CloseSend()
}

func (w *chunkWriter) Write(data []byte) (written int, err error) {
	for written < len(data) {
		chunk := data[written:min(written+snapshotChunkBytes, len(data))]
		if err := w.sendChunk(&peerpb.TransportSnapshotChunk{Data: chunk}); err != nil {
			return written, err
		}
		written += len(chunk)
	}
	return written, nil
}

func (w *chunkWriter) sendChunk(chunk *peerpb.TransportSnapshotChunk) error {
	err := w.stream.Send(chunk)
	if errors.Is(err, io.EOF) {
		w.hasStreamEnded = true
		return io.ErrClosedPipe
	}
	w.transport.counters.sentSnapshotBytes.Add(uint64(len(chunk.Data)))
	return err
}

// chunkReader is a snapshot's body at the receiver.
type chunkReader struct {
	stream peerpb.Transport_StreamSnapshotServer
	data   []byte
	err    error
	// hasAdvanced is set by each chunk, and cleared by each progress report.
	hasAdvanced atomic.Bool
	// isWaiting is true while the next chunk is awaited.
	isWaiting atomic.Bool
}

func (r *chunkReader) receiveChunk() (*peerpb.TransportSnapshotChunk, error) {
	r.isWaiting.Store(true)
	defer r.isWaiting.Store(false)
	defer r.hasAdvanced.Store(true)
	return r.stream.Recv()
}

func (r *chunkReader) Read(buffer []byte) (int, error) {
	for len(r.data) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		chunk, err := r.receiveChunk()
		r.data, r.err = chunk.GetData(), err
	}
	count := copy(buffer, r.data)
	r.data = r.data[count:]
	return count, nil
}

func (s *service) StreamSnapshot(stream peerpb.Transport_StreamSnapshotServer) error {
	t := s.transport
	ctx, cancel := t.deriveContext(stream.Context())
	defer cancel(nil)
	return t.runUntilDone(ctx, func() error {
		body := &chunkReader{stream: stream}
		stopReports := t.startProgressReports(body, cancel)
		err := t.receiveSnapshot(ctx, body)
		stopReports()
		if err != nil {
			return err
		}
		return stream.Send(&peerpb.TransportSnapshotProgress{Finished: true})
	})
}

func (t *GRPC) receiveSnapshot(ctx context.Context, body *chunkReader) error {
	opening, err := body.receiveChunk()
	if err != nil {
		return err
	}
	if err := t.checkHello(opening.Hello); err != nil {
		return err
	}
	if err := t.handler.HandleSnapshot(ctx, opening.Hello.FromNodeId, opening.Data, body); err != nil {
		return status.Error(codes.Unknown, err.Error())
	}
	return nil
}

// startProgressReports tells the sender periodically that the transfer is alive,
// and cancels it if no chunk arrives for the stall timeout. Time that the handler
// spends outside Read, such as in fsync, is not a stall.
func (t *GRPC) startProgressReports(body *chunkReader, cancel context.CancelCauseFunc) (stop func()) {
	timeout := t.config.SnapshotStallTimeout
	stopSignal := make(chan struct{})
	var reporter sync.WaitGroup
	reporter.Go(func() {
		ticker := time.NewTicker(timeout / progressReportsPerTimeout)
		defer ticker.Stop()
		for stalledTicks := 0; stalledTicks < progressReportsPerTimeout; {
			select {
			case <-stopSignal:
				return
			case <-ticker.C:
			}
			stalledTicks++
			if body.hasAdvanced.Swap(false) || !body.isWaiting.Load() {
				stalledTicks = 0
				// A broken stream also fails the handler's Read.
				_ = body.stream.Send(&peerpb.TransportSnapshotProgress{})
			}
		}
		cancel(fmt.Errorf("%w: no data for %v", ErrStalled, timeout))
	})
	return func() {
		close(stopSignal)
		reporter.Wait()
	}
}
