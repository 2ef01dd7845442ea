package traffic

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// maxSpareCount bounds the elements of the buffers that an idle stream keeps.
const maxSpareCount = 256

// StreamMeter records the requests of one Replica.Exchange stream. It uses the clock and the Meter once per message.
// RecordRequests and the Sample methods belong to one goroutine at a time, and so does RecordResponses.
type StreamMeter struct {
	meter *Meter
	// tokenName is empty for the stream of a gateway, which has counted the requests under their own tokens.
	tokenName string

	// skipCount was drawn for interval. arrivedAt is the time of the latest request message.
	skipCount int
	interval  int64
	arrivedAt time.Duration

	mutex sync.Mutex // Guards the fields below.
	// writeMessages has the request messages with unanswered writes, oldest first.
	writeMessages []writeMessage
	// readArrivals has the unanswered reads of all kinds, by their IDs.
	readArrivals  map[uint64]time.Duration
	peakReadCount int
	// writeBytes and observations have yet to be passed to the Meter.
	writeBytes   int
	observations []observation
}

type writeMessage struct {
	firstID         uint64
	unansweredCount int
	arrivedAt       time.Duration
}

// OpenStream returns the meter of a new stream, which needs no closing.
func (m *Meter) OpenStream(principal auth.Principal, isGateway bool) *StreamMeter {
	s := &StreamMeter{meter: m}
	if !isGateway {
		s.tokenName = getTokenName(principal)
	}
	return s
}

// RecordRequests precedes the dispatch of requests, which has writeCount well-formed packed writes.
func (s *StreamMeter) RecordRequests(requests *rootdiffv1.Requests, writeCount int) {
	s.arrivedAt = s.meter.getTime()
	if interval := s.meter.keys.getInterval(s.arrivedAt); interval != s.interval {
		s.interval, s.skipCount = interval, drawSkipCount(interval)
	}
	if s.tokenName == "" {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if writeCount > 0 {
		var first wire.ShardWrite
		decoder := wire.NewDecoder(requests.Writes)
		decoder.ReadShardWrite(&first)
		s.writeMessages = append(s.writeMessages, writeMessage{first.ID, writeCount, s.arrivedAt})
		s.writeBytes += len(requests.Writes)
	}
	addReads(s, requests.Reads)
	addReads(s, requests.Roots)
	addReads(s, requests.Pages)
}

func addReads[Read interface{ GetId() uint64 }](s *StreamMeter, reads []Read) {
	if len(reads) > 0 && s.readArrivals == nil {
		s.readArrivals = map[uint64]time.Duration{}
	}
	for _, read := range reads {
		s.readArrivals[read.GetId()] = s.arrivedAt
	}
	s.peakReadCount = max(s.peakReadCount, len(s.readArrivals))
}

// SampleWrite offers the keys of an authorized transaction to the sampler.
func (s *StreamMeter) SampleWrite(operations []wire.Operation) {
	if s.skipCount -= len(operations); s.skipCount < 0 {
		s.sampleOperations(operations)
	}
}

func (s *StreamMeter) sampleOperations(operations []wire.Operation) {
	for s.skipCount < 0 {
		operation := &operations[len(operations)+s.skipCount]
		s.addSample(operation.Key, operation.Kind != wire.OperationCheck, len(operation.Key)+len(operation.Value))
	}
}

// SampleRead offers the key of an authorized get to the sampler.
func (s *StreamMeter) SampleRead(key []byte) {
	if s.skipCount--; s.skipCount < 0 {
		s.addSample(key, false, 0)
	}
}

func (s *StreamMeter) addSample(key []byte, isWrite bool, writeBytes int) {
	s.meter.keys.addSample(keySample{key: string(key), takenAt: s.arrivedAt, weight: s.interval, isWrite: isWrite, writeBytes: writeBytes})
	s.interval = s.meter.keys.interval.Load()
	s.skipCount += 1 + drawSkipCount(s.interval)
}

// RecordResponses counts the requests that responses answers. A transaction is one request, and so is a refused batch of them.
func (s *StreamMeter) RecordResponses(responses *rootdiffv1.Responses) {
	if s.tokenName == "" {
		return
	}
	now := s.meter.getTime()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writeCount := s.observeWrites(responses.Writes, now)
	observeReads(s, "get", responses.Reads, now)
	observeReads(s, "get_root", responses.Roots, now)
	observeReads(s, "read_page", responses.Pages, now)
	if len(s.observations) > 0 {
		s.meter.record(s.tokenName, s.observations, writeCount, s.writeBytes)
		s.observations, s.writeBytes = s.observations[:0], 0
	}
	if cap(s.observations) > maxSpareCount {
		s.observations = nil
	}
	if len(s.readArrivals) == 0 && s.peakReadCount > maxSpareCount {
		s.readArrivals, s.peakReadCount = nil, 0
	}
}

// observeWrites returns the number of transactions in packedAnswers.
func (s *StreamMeter) observeWrites(packedAnswers []byte, now time.Duration) (transactionCount int) {
	var answer wire.WriteAnswer
	// okCount defers the transactions that have succeeded after okElapsed.
	okCount, okElapsed := 0, time.Duration(0)
	for decoder := wire.NewDecoder(packedAnswers); decoder.Len() > 0 && len(s.writeMessages) > 0; {
		decoder.ReadWriteAnswer(&answer)
		if elapsed := now - s.takeWrite(answer.ID); elapsed != okElapsed {
			s.observe("write", codeOK, okElapsed, okCount)
			okCount, okElapsed = 0, elapsed
		}
		if answer.Error != nil {
			s.observe("write", apierror.Code(answer.Error.Code), okElapsed, 1)
		}
		for _, outcome := range answer.Outcomes {
			switch outcome {
			case wire.OutcomeConditionFailed:
				s.observe("write", apierror.ConditionFailed, okElapsed, 1)
			case wire.OutcomeIdempotencyMismatch:
				s.observe("write", apierror.InvalidArgument, okElapsed, 1)
			default:
				okCount++
			}
		}
		transactionCount += len(answer.Outcomes)
	}
	s.observe("write", codeOK, okElapsed, okCount)
	return transactionCount
}

// takeWrite returns when the write with id arrived. The Go client's IDs increase. Other IDs get the time of some
// unanswered write, which keeps the sum of the durations right.
func (s *StreamMeter) takeWrite(id uint64) (arrivedAt time.Duration) {
	index := 0
	if len(s.writeMessages) > 1 && s.writeMessages[1].firstID <= id {
		index = max(0, sort.Search(len(s.writeMessages), func(index int) bool { return s.writeMessages[index].firstID > id })-1)
	}
	message := &s.writeMessages[index]
	arrivedAt = message.arrivedAt
	if message.unansweredCount--; message.unansweredCount == 0 {
		s.writeMessages = slices.Delete(s.writeMessages, index, index+1)
	}
	return arrivedAt
}

type readResult interface {
	GetId() uint64
	GetError() *rootdiffv1.Error
}

func observeReads[Result readResult](s *StreamMeter, operation string, results []Result, now time.Duration) {
	for _, result := range results {
		arrivedAt, found := s.readArrivals[result.GetId()]
		if !found {
			arrivedAt = now // The client has used the ID twice.
		}
		delete(s.readArrivals, result.GetId())
		s.observe(operation, cmp.Or(apierror.Code(result.GetError().GetCode()), codeOK), now-arrivedAt, 1)
	}
}

func (s *StreamMeter) observe(operation string, code apierror.Code, elapsed time.Duration, count int) {
	key := seriesKey{operation, code}
	if last := len(s.observations) - 1; last >= 0 && s.observations[last].elapsed == elapsed && s.observations[last].seriesKey == key {
		s.observations[last].count += uint64(count)
	} else if count > 0 {
		s.observations = append(s.observations, observation{key, elapsed, uint64(count)})
	}
}
