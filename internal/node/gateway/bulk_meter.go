package gateway

import (
	"context"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// relayCostPerByte estimates the CPU time of receiving, encoding and sending one byte of changes.
const relayCostPerByte = 3 * time.Nanosecond

// bulkMeter makes one long response a consumer of the node's scheduler. Its pages mostly come from other nodes,
// which do not know that this one is short of CPU.
type bulkMeter struct {
	scheduler *admission.Scheduler
	flow      admission.Flow
	// unadmittedBytes have been relayed since the last turn.
	unadmittedBytes int
}

// admitBytes returns when byteCount further bytes may be encoded. A small response never waits.
func (m *bulkMeter) admitBytes(ctx context.Context, byteCount int) error {
	m.unadmittedBytes += byteCount
	if m.unadmittedBytes < wire.FirstPageBytes {
		return nil
	}
	cost := time.Duration(m.unadmittedBytes) * relayCostPerByte
	m.unadmittedBytes = 0
	return m.scheduler.AwaitTurn(ctx, &m.flow, cost)
}

func (m *bulkMeter) admitChanges(ctx context.Context, changes []client.Change) error {
	var byteCount int
	for index := range changes {
		byteCount += len(changes[index].Key) + len(changes[index].Value) + len(changes[index].OldValue)
	}
	return m.admitBytes(ctx, byteCount)
}
