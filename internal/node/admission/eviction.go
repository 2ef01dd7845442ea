package admission

import (
	"maps"
	"net"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// An account is stalled if it has a transfer pending and has completed none for stallThreshold. While the
// budget cannot meet its demand, those that stalled first are evicted, until the rest hold between a half and
// 5/8 of the bytes that are not resident. So a slow client is left alone while memory is plentiful, and a prompt one never waits for long.
//
// Eviction closes the connection. Ending only the stream would not do: gRPC keeps the queued messages of a
// finished stream until the client reads them.
const (
	stallThreshold = 250 * time.Millisecond
	checkInterval  = 100 * time.Millisecond
	// StreamOverheadBytes estimates the goroutine stacks and transport state of a stream.
	StreamOverheadBytes = 32 << 10
)

// getMaxStalledBytes requires b.mutex, as does scheduleCheck.
func (b *Budget) getMaxStalledBytes() int64 { return (b.config.LimitBytes - b.residentBytes) / 8 * 5 }

func (b *Budget) scheduleCheck() {
	if b.isCheckScheduled || len(b.transferring) == 0 && b.stats.StalledBytes == 0 {
		return
	}
	b.isCheckScheduled = true
	time.AfterFunc(checkInterval, func() {
		for _, connection := range b.selectEvictions(b.findStalls()) {
			b.warning.Do(func() {
				b.config.Logger.Warn("closing stalled connections to free memory", "remote_address", connection.RemoteAddr(), "limit", b.config.LimitBytes)
			})
			if socket, isTCP := connection.(interface{ SetLinger(seconds int) error }); isTCP {
				_ = socket.SetLinger(0) // The kernel discards its unsent bytes too.
			}
			_ = connection.Close()
		}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.isCheckScheduled = false
		b.scheduleCheck()
	})
}

// evictionUnit is a connection, or an upload that can be interrupted alone.
type evictionUnit struct {
	connection net.Conn
	upload     *Account
}

// stall sums the stalled accounts of an evictionUnit.
type stall struct {
	startedAt time.Time
	// heldBytes includes estimatedBytes.
	heldBytes, estimatedBytes int64
	accounts                  []*Account
}

// findStalls also stops counting the transfers of closed connections.
func (b *Budget) findStalls() map[evictionUnit]stall {
	type stalledAccount struct {
		account *Account
		transferState
		reservedBytes int
	}
	var accounts []stalledAccount
	b.mutex.Lock()
	now := time.Now()
	for account := range b.transferring {
		if now.Sub(account.progressAt) >= stallThreshold {
			accounts = append(accounts, stalledAccount{account, account.transferState, account.reservedBytes})
		}
	}
	b.mutex.Unlock()

	stalls := map[evictionUnit]stall{}
	for _, stalled := range accounts {
		account := stalled.account
		unit := evictionUnit{upload: account}
		if stalled.interrupt == nil {
			unit = evictionUnit{connection: account.getCachedConnection()}
			if unit.connection == nil || rpc.IsClosed(unit.connection) {
				b.mutex.Lock()
				account.markDisconnected()
				b.mutex.Unlock()
				continue
			}
		}
		estimatedBytes := StreamOverheadBytes
		if account.estimateBytes != nil {
			estimatedBytes += account.estimateBytes()
		}
		total, found := stalls[unit]
		if !found || stalled.progressAt.Before(total.startedAt) {
			total.startedAt = stalled.progressAt
		}
		total.accounts = append(total.accounts, account)
		total.estimatedBytes += int64(estimatedBytes)
		total.heldBytes += int64(estimatedBytes + stalled.reservedBytes + stalled.transferBytes)
		stalls[unit] = total
	}
	return stalls
}

func (a *Account) getCachedConnection() net.Conn {
	if a.connection == nil {
		a.connection = a.FindConnection()
	}
	return a.connection
}

// markDisconnected requires Budget.mutex.
func (a *Account) markDisconnected() {
	b := a.budget
	delete(b.transferring, a)
	b.addUsedBytes(int64(-a.transferBytes))
	a.transferState = transferState{isDisconnected: true}
}

// selectEvictions charges the estimates of stalls, interrupts the uploads to evict, and returns the
// connections to close.
func (b *Budget) selectEvictions(stalls map[evictionUnit]stall) (connections []net.Conn) {
	var stalledBytes, estimatedBytes int64
	for _, current := range stalls {
		stalledBytes, estimatedBytes = stalledBytes+current.heldBytes, estimatedBytes+current.estimatedBytes
	}
	units := slices.SortedFunc(maps.Keys(stalls), func(a, b evictionUnit) int { return stalls[a].startedAt.Compare(stalls[b].startedAt) })
	b.mutex.Lock()
	defer b.mutex.Unlock()
	demandBytes := b.stats.UsedBytes - b.estimatedBytes + estimatedBytes + b.stats.WaitingBytes
	isShareExhausted := b.incompleteBytes > b.getMaxStalledBytes() || len(b.unsentValues.waiters) > 0
	for _, unit := range units {
		evicted, transientBytes := stalls[unit], b.config.LimitBytes-b.residentBytes
		isWithinShare := stalledBytes-evicted.heldBytes < transientBytes/2 && stalledBytes <= b.getMaxStalledBytes()
		if demandBytes <= b.getCeilingBytes(Bulk) && !isShareExhausted || isWithinShare {
			break
		}
		if unit.upload == nil {
			connections = append(connections, unit.connection)
			for _, account := range evicted.accounts {
				account.markDisconnected()
			}
		} else if unit.upload.interrupt != nil {
			unit.upload.interrupt()
		}
		demandBytes, stalledBytes, estimatedBytes = demandBytes-evicted.heldBytes, stalledBytes-evicted.heldBytes, estimatedBytes-evicted.estimatedBytes
		b.stats.EvictionCount++
	}
	b.addUsedBytes(estimatedBytes - b.estimatedBytes)
	b.stats.StalledBytes, b.estimatedBytes = stalledBytes, estimatedBytes
	return connections
}
