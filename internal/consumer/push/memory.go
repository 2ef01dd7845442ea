package push

import (
	"sync/atomic"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
)

// guaranteedShareDivisor gives pushes a part of the budget even while pages fill it. A refused push would add further pages.
const guaranteedShareDivisor = 16

// pushMemory counts the queues and the diffs of a Service toward the budget. It is safe for concurrent use.
type pushMemory struct {
	guaranteedBytes int64
	usedBytes       atomic.Int64
}

// tryReserve reports whether it has added byteCount to account.
func (m *pushMemory) tryReserve(account *admission.Account, priority admission.Priority, byteCount int) bool {
	if m.usedBytes.Add(int64(byteCount)) <= m.guaranteedBytes {
		account.Charge(byteCount)
	} else if !account.TryReserve(priority, byteCount) {
		m.usedBytes.Add(int64(-byteCount))
		return false
	}
	return true
}

// charge adds deltaBytes to account even beyond the limit. It is negative for a release.
func (m *pushMemory) charge(account *admission.Account, deltaBytes int) {
	if deltaBytes != 0 {
		m.usedBytes.Add(int64(deltaBytes))
		account.Charge(deltaBytes)
	}
}
