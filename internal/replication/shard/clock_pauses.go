package shard

import (
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// maxClockPauseCount keeps clockPauses to about 2 KiB of the shard state.
const maxClockPauseCount = 256

// clockPause states that the shard clock lost durationMs after every stamp below clockMs.
type clockPause struct{ clockMs, durationMs uint64 }

// clockPauses has the losses of the shard clock that its leaders have measured, oldest first. Unlike clockLosses it is
// replicated, from FormatVersion3 on, and so outlives restarts and snapshots. It is immutable.
type clockPauses []clockPause

// addPause joins two pauses at the earlier one's stamp, which can only understate an age.
func (p clockPauses) addPause(clockMs, durationMs uint64) clockPauses {
	p = slices.Clone(p)
	if len(p) > 0 && clockMs-p[len(p)-1].clockMs < uint64(clockLossStep.Milliseconds()) {
		p[len(p)-1].durationMs += durationMs
		return p
	}
	if len(p) >= maxClockPauseCount {
		p[0].durationMs += p[1].durationMs
		p = slices.Delete(p, 1, 2)
	}
	return append(p, clockPause{clockMs, durationMs})
}

// sumAfter returns the milliseconds that the shard clock has lost since it was at stampMs.
func (p clockPauses) sumAfter(stampMs uint64) (durationMs uint64) {
	for index := len(p) - 1; index >= 0 && p[index].clockMs > stampMs; index-- {
		durationMs += p[index].durationMs
	}
	return durationMs
}

// appendTo appends nothing if p is empty.
func (p clockPauses) appendTo(buffer []byte) []byte {
	if len(p) == 0 {
		return buffer
	}
	buffer = wire.AppendUvarints(buffer, uint64(len(p)))
	for _, pause := range p {
		buffer = wire.AppendUvarints(buffer, pause.clockMs, pause.durationMs)
	}
	return buffer
}

func readClockPauses(decoder *wire.Decoder) (pauses clockPauses) {
	for count := decoder.ReadUvarint(); count > 0 && decoder.Err() == nil; count-- {
		pauses = append(pauses, clockPause{clockMs: decoder.ReadUvarint(), durationMs: decoder.ReadUvarint()})
	}
	return pauses
}
