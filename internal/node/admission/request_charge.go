package admission

import "sync/atomic"

// chargeStepBytes is the unit in which a RequestCharge reaches the budget, so that few changes take its mutex.
const chargeStepBytes = 2 * StreamOverheadBytes

// RequestCharge is what one stream holds for requests that have arrived, until their responses are passed to the transport.
// That memory is allocated already, so it cannot wait for a reservation. Instead the stream refuses further requests while
// the charges of all streams are high. It is safe for concurrent use.
type RequestCharge struct {
	account   *Account
	heldBytes atomic.Int64

	// The remaining fields are guarded by Budget.mutex.
	chargedBytes int64
	isClosed     bool
}

// OpenRequestCharge returns a charge that counts in the account.
func (a *Account) OpenRequestCharge() *RequestCharge { return &RequestCharge{account: a} }

// AddBytes takes a negative deltaBytes for a release. It never blocks.
func (c *RequestCharge) AddBytes(deltaBytes int) {
	heldBytes := c.heldBytes.Add(int64(deltaBytes))
	if heldBytes/chargeStepBytes == (heldBytes-int64(deltaBytes))/chargeStepBytes {
		return
	}
	c.account.budget.mutex.Lock()
	defer c.account.budget.mutex.Unlock()
	if !c.isClosed {
		c.setChargedBytes(c.heldBytes.Load() / chargeStepBytes * chargeStepBytes)
	}
}

// setChargedBytes requires Budget.mutex.
func (c *RequestCharge) setChargedBytes(byteCount int64) {
	c.account.budget.requestBytes.Add(byteCount - c.chargedBytes)
	c.account.addReservedBytes(int(byteCount - c.chargedBytes))
	c.chargedBytes = byteCount
}

// MustRefuse reports whether all charges exceed a quarter of the budget, unless this one is small.
func (c *RequestCharge) MustRefuse() bool { return c.exceedsShare(4) }

// MustEndStream reports whether the refusals have raised all charges to half of the budget, unless this one is small.
func (c *RequestCharge) MustEndStream() bool { return c.exceedsShare(2) }

func (c *RequestCharge) exceedsShare(divisor int64) bool {
	b := c.account.budget
	return c.heldBytes.Load() >= chargeStepBytes && b.requestBytes.Load() > b.config.LimitBytes/divisor
}

// Close releases the charge, and ignores later changes.
func (c *RequestCharge) Close() {
	c.account.budget.mutex.Lock()
	defer c.account.budget.mutex.Unlock()
	c.setChargedBytes(0)
	c.isClosed = true
}
