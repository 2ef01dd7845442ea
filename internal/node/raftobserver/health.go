package raftobserver

import (
	"math"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/node/health"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/observer"
	"github.com/fourwinds-freight/rootdiff/internal/replication/transport"
)

var resources = [...]health.Resource{observer.RoundStage: health.Process, observer.LogStage: health.Log, observer.ApplyStage: health.Apply}

// Health is an observer.Health.
type Health struct {
	*health.Monitor
	Transport transport.Transport
}

// BeginStage implements observer.Health.
func (h Health) BeginStage(stage observer.Stage, now time.Time) (token int) {
	return h.AcquireSlot(resources[stage], now)
}

// EndStage implements observer.Health.
func (h Health) EndStage(stage observer.Stage, token int, duration time.Duration) {
	h.ReleaseSlot(resources[stage], token, duration)
}

// ObserveLateness implements observer.Health.
func (h Health) ObserveLateness(lateness time.Duration) { h.Observe(health.Process, lateness) }

// IsOutlier implements observer.Health.
func (h Health) IsOutlier(stage observer.Stage, delay time.Duration) bool {
	return h.Monitor.IsOutlier(resources[stage], delay)
}

// CreateProbe implements observer.Health.
func (h Health) CreateProbe(node uint32, now time.Time, minInterval time.Duration) []byte {
	probe, isDue := h.Monitor.CreateProbe(node, now, minInterval)
	if !isDue {
		return nil
	}
	if h.Transport.HasSentLargeBatch(node) {
		h.ObserveLargeMessage(node, now)
	}
	// The probes are small, so they cross a link that loses only large packets.
	if stallTime := h.Transport.GetBulkStatus(node).StallTime; stallTime > 0 {
		h.ObserveStall(node, now, stallTime)
	}
	return encodeReport(probe)
}

// HandleProbe implements observer.Health. It ignores a malformed payload.
func (h Health) HandleProbe(node uint32, now time.Time, payload []byte) []byte {
	report, err := decodeReport(payload)
	if err != nil {
		return nil
	}
	if reply, hasReply := h.HandleReport(node, now, report); hasReply {
		return encodeReport(reply)
	}
	return nil
}

func listFlags(report *health.Report) []*bool {
	return []*bool{&report.IsReply, &report.IsUnhealthy, &report.HasStall}
}

func encodeReport(report health.Report) []byte {
	var flags uint64
	for index, flag := range listFlags(&report) {
		if *flag {
			flags |= 1 << index
		}
	}
	payload := wire.AppendUvarints(make([]byte, 0, 64), flags, uint64(report.SentAt), uint64(report.LinkDelay))
	for _, delay := range report.Delays {
		payload = wire.AppendUvarints(payload, uint64(delay))
	}
	return payload
}

func decodeReport(payload []byte) (report health.Report, _ error) {
	decoder := wire.NewDecoder(payload)
	flags := decoder.ReadUvarint()
	for index, flag := range listFlags(&report) {
		*flag = flags>>index&1 == 1
	}
	// The limit leaves room for the monitor's multiples of a delay.
	readDuration := func() time.Duration { return time.Duration(min(decoder.ReadUvarint(), math.MaxInt64/8)) }
	report.SentAt, report.LinkDelay = readDuration(), readDuration()
	for index := range report.Delays {
		report.Delays[index] = readDuration()
	}
	return report, decoder.Err()
}
