package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/doorbell"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const (
	// streamChunkBytes is the size at which small results are sent without waiting for more.
	streamChunkBytes = 256 << 10
	// heartbeatInterval also delays the first heartbeat, so that an early failure gets its HTTP status.
	heartbeatInterval = 400 * time.Millisecond
	// maxHeartbeatAge discards a heartbeat that waited for a blocked send, or through a pause of the process.
	maxHeartbeatAge = 1500 * time.Millisecond
)

// sendPolicy describes a kind of response whose reader may be slow.
type sendPolicy struct {
	// A reader that blocks one send for timeout is disconnected.
	timeout time.Duration
}

// Reading data slowly is ordinary back-pressure, so dataSendTimeout only ends a reader that has stopped.
const dataSendTimeout = 2 * time.Minute

var (
	dataPolicy  = sendPolicy{timeout: dataSendTimeout}
	watchPolicy = sendPolicy{timeout: doorbell.SlowSubscriberTimeout}
)

func newSlowReaderError(timeout time.Duration) error {
	return apierror.New(apierror.SlowSubscriber, "the stream was not read for %s; resume from the last cursors", timeout)
}

// streamSink is the protocol of a Watch or Follow stream. In both protocols the concatenation of
// encoded messages is a valid message.
type streamSink struct {
	// account is charged for the stream's state and its unsent messages.
	account         *admission.Account
	isJSON          bool
	appendHeartbeat func(buffer []byte, heartbeat *rootdiffv1.Heartbeat) []byte
	// appendAssignment is set for a Follow.
	appendAssignment func(buffer []byte, assignment *rootdiffv1.Assignment) []byte
	// send owns its argument.
	send func([]byte) error
}

// outbox passes encoded messages from the client's callbacks to the goroutine that sends them.
type outbox struct {
	account           *admission.Account
	limitBytes        int
	startedAt         time.Time
	hasOutput, isFree chan struct{}

	mutex        sync.Mutex // Guards the fields below.
	data         []byte
	staleShards  []uint32
	heartbeatAt  time.Time
	hasHeartbeat bool
	// warning is for the next heartbeat.
	warning string
}

// appendData waits until the outbox holds less than limitBytes. Calls must not overlap.
func (o *outbox) appendData(ctx context.Context, encode func([]byte) []byte) error {
	o.mutex.Lock()
	for len(o.data) >= o.limitBytes {
		o.mutex.Unlock()
		select {
		case <-o.isFree:
		case <-ctx.Done():
			return ctx.Err()
		}
		o.mutex.Lock()
	}
	chargedBytes := cap(o.data)
	o.data = encode(o.data)
	o.account.Charge(cap(o.data) - chargedBytes)
	o.mutex.Unlock()
	wait.Notify(o.hasOutput)
	return nil
}

// setHeartbeat replaces the pending heartbeat and does not wait for the reader.
func (o *outbox) setHeartbeat(staleShards []uint32) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if now := time.Now(); now.Sub(o.heartbeatAt) >= heartbeatInterval {
		o.staleShards, o.heartbeatAt, o.hasHeartbeat = slices.Clone(staleShards), now, true
		wait.Notify(o.hasOutput)
	}
}

// addWarning sets the warning of the next heartbeat, unless that has one.
func (o *outbox) addWarning(warning string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.warning = cmp.Or(o.warning, warning)
}

// flush sends what the outbox holds and returns its size without the heartbeat.
func (o *outbox) flush(sink streamSink) (byteCount int, err error) {
	o.mutex.Lock()
	data, byteCount := o.data, len(o.data)
	o.account.Release(cap(data)) // sink.send charges the transfer.
	if o.hasHeartbeat && time.Since(o.heartbeatAt) <= maxHeartbeatAge {
		data = sink.appendHeartbeat(data, &rootdiffv1.Heartbeat{StaleShards: o.staleShards, Warning: o.warning,
			ElapsedMs: uint64(o.heartbeatAt.Sub(o.startedAt).Milliseconds())})
		o.warning = ""
	}
	o.data, o.hasHeartbeat = nil, false
	o.mutex.Unlock()
	wait.Notify(o.isFree)
	if len(data) == 0 {
		return 0, nil
	}
	return byteCount, sink.send(data)
}

// runStream sends what produce puts into its outbox, until either fails.
func (g *Gateway) runStream(ctx context.Context, sink streamSink, limitBytes int, produce func(context.Context, *outbox) error) error {
	g.streamCount.Add(1)
	defer g.streamCount.Add(-1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outbox := &outbox{account: sink.account, limitBytes: limitBytes, hasOutput: make(chan struct{}, 1), isFree: make(chan struct{}, 1), startedAt: time.Now(), heartbeatAt: time.Now()}
	var pacer wait.Pacer
	produced := make(chan error, 1)
	go func() { produced <- produce(ctx, outbox) }()
	for {
		select {
		case err := <-produced:
			if _, sendErr := outbox.flush(sink); sendErr != nil {
				return sendErr
			}
			return err
		case <-outbox.hasOutput:
		}
		byteCount, err := outbox.flush(sink)
		if err != nil {
			g.logger.Debug("stream ended", "error", err)
			return err
		}
		if byteCount > 0 && byteCount < streamChunkBytes {
			// The burst of a whole interval lets a stream that keeps to the cadence pass without delay. Heartbeats
			// are free, since they would use up that burst.
			now := time.Now()
			interval := g.admission.GetInterval(now, admission.FrameCadence, int(g.streamCount.Load()))
			time.Sleep(pacer.AddCost(now, interval, 2*interval))
		}
	}
}
