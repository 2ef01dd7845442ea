// Package quota limits the rate at which a token writes to the whole cluster, and keeps a token without a limit from delaying
// the others (FairShare).
//
// Each node has a Limiter, which admits its share of each token's limit. While a limited token writes through a node, the
// node reports the token's demand every ReportInterval to the Allocator on the metadata leader, and gets a new share. No write
// waits for that. Only FairShare reads a clock, and the package has no I/O.
package quota

import (
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// ReportInterval is short enough for a node's burst to cover the time until its first share.
	ReportInterval = 200 * time.Millisecond
	// burstDuration is for how long an unused share accumulates.
	burstDuration = time.Second
	// activeDuration is for how long a node keeps reporting after a token's last write.
	activeDuration = 2 * time.Second
)

// Amounts has a number for each limit, indexed by Writes and Bytes.
type Amounts [2]float64

// The indexes of Amounts.
const (
	Writes = iota
	Bytes
)

var unitNames = [...]string{Writes: "writes", Bytes: "bytes"}

// Limiter holds a node's buckets. It is safe for concurrent use.
type Limiter struct {
	// buckets is immutable, and has only the tokens with a limit.
	buckets   atomic.Pointer[map[string]*Bucket]
	activated chan struct{}
}

// NewLimiter returns a Limiter without limits.
func NewLimiter() *Limiter {
	l := &Limiter{activated: make(chan struct{}, 1)}
	l.buckets.Store(new(map[string]*Bucket))
	return l
}

// SetLimits replaces the limits per second, by token name. An amount of 0 means no limit. Calls must not overlap.
func (l *Limiter) SetLimits(limits map[string]Amounts, nodeCount int) {
	buckets, evenShare := map[string]*Bucket{}, 1/float64(max(nodeCount, 1))
	for name, limit := range limits {
		bucket := l.GetBucket(name)
		if limit == (Amounts{}) {
			continue
		} else if bucket == nil || bucket.limit != limit {
			bucket = &Bucket{name: name, limit: limit, activated: l.activated}
		}
		bucket.mutex.Lock()
		bucket.evenShare = evenShare
		bucket.mutex.Unlock()
		buckets[name] = bucket
	}
	l.buckets.Store(&buckets)
}

// GetBucket returns nil for a token without a limit. It takes no lock. The result is valid until the limit changes.
func (l *Limiter) GetBucket(tokenName string) *Bucket { return (*l.buckets.Load())[tokenName] }

// Activated gets a signal when TakeDemands may no longer be empty.
func (l *Limiter) Activated() <-chan struct{} { return l.activated }

// TakeDemands returns, for the tokens that have lately written, the fraction of each limit that they ask of this node.
func (l *Limiter) TakeDemands(now time.Time) map[string]Amounts {
	demands := map[string]Amounts{}
	for name, bucket := range *l.buckets.Load() {
		if demand, isActive := bucket.takeDemand(now); isActive {
			demands[name] = demand
		}
	}
	return demands
}

// SetShares takes the Allocator's answer to TakeDemands. A token that it lacks, as all do after a failed report, keeps
// its share, and gets at least an even one. So without a metadata leader a token can write up to twice its limit.
func (l *Limiter) SetShares(now time.Time, shares map[string]Amounts) {
	for name, bucket := range *l.buckets.Load() {
		share, isAllocated := shares[name]
		bucket.setShare(now, share, isAllocated)
	}
}

// Bucket is one token's part of a Limiter. Its amounts are in seconds of the limit.
type Bucket struct {
	name      string
	limit     Amounts
	activated chan struct{}

	mutex     sync.Mutex // Guards the fields below.
	evenShare float64
	// isActive is true while the demand is reported. Otherwise the share is evenShare.
	isActive bool
	share    Amounts
	// level is below 0 after a batch that was larger than the level.
	level Amounts
	// requested is the sum of the writes since reportedAt, admitted or not, and demand its smoothed rate.
	requested, demand                   Amounts
	refilledAt, requestedAt, reportedAt time.Time
}

// refillLevel requires the mutex.
func (b *Bucket) refillLevel(now time.Time) {
	if !b.isActive {
		b.share = Amounts{b.evenShare, b.evenShare}
	}
	if !now.After(b.refilledAt) {
		return
	}
	for index, share := range b.share {
		b.level[index] = min(b.level[index]+share*now.Sub(b.refilledAt).Seconds(), max(share, b.evenShare)*burstDuration.Seconds())
	}
	b.refilledAt = now
}

// addRequest requires the mutex.
func (b *Bucket) addRequest(now time.Time, writeCount, byteCount int) (cost Amounts) {
	b.refillLevel(now)
	if !b.isActive {
		b.isActive, b.reportedAt, b.demand = true, now, Amounts{}
		wait.Notify(b.activated)
	}
	for index, amount := range (Amounts{float64(writeCount), float64(byteCount)}) {
		if b.limit[index] > 0 {
			cost[index] = amount / b.limit[index]
		}
		b.requested[index] += cost[index]
	}
	b.requestedAt = now
	return cost
}

// Admit charges a batch of writes, or returns overloaded. A batch cannot be divided, so one of any size passes while
// the bucket is not in debt. A nil Bucket admits everything.
func (b *Bucket) Admit(now time.Time, writeCount, byteCount int) error {
	if b == nil {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	cost := b.addRequest(now, writeCount, byteCount)
	for index, level := range b.level {
		if level < 0 {
			return apierror.New(apierror.Overloaded, "token %q exceeds its limit of %s %s per second",
				b.name, strconv.FormatFloat(b.limit[index], 'f', -1, 64), unitNames[index])
		}
	}
	b.level[Writes], b.level[Bytes] = b.level[Writes]-cost[Writes], b.level[Bytes]-cost[Bytes]
	return nil
}

// MeasureOperations returns the arguments of Admit for operations. A check costs only its key.
func MeasureOperations(operations []wire.Operation) (writeCount, byteCount int) {
	for index := range operations {
		operation := &operations[index]
		if byteCount += len(operation.Key) + len(operation.Value); operation.Kind != wire.OperationCheck {
			writeCount++
		}
	}
	return writeCount, byteCount
}

// Charge is Admit for writes that have been made.
func (b *Bucket) Charge(now time.Time, writeCount, byteCount int) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	cost := b.addRequest(now, writeCount, byteCount)
	b.level[Writes], b.level[Bytes] = b.level[Writes]-cost[Writes], b.level[Bytes]-cost[Bytes]
}

func (b *Bucket) takeDemand(now time.Time) (demand Amounts, isActive bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLevel(now)
	elapsed := max(now.Sub(b.reportedAt), ReportInterval/2).Seconds()
	for index, requested := range b.requested {
		// The demand rises at once, and falls by half per report.
		rate := min(requested/elapsed, 1)
		b.demand[index] = max(rate, (b.demand[index]+rate)/2)
		demand[index] = min(max(b.demand[index], -b.level[index]/burstDuration.Seconds()), 1)
	}
	b.requested, b.reportedAt = Amounts{}, now
	b.isActive = b.isActive && (now.Sub(b.requestedAt) < activeDuration || min(b.level[Writes], b.level[Bytes]) < 0)
	return demand, b.isActive
}

func (b *Bucket) setShare(now time.Time, share Amounts, isAllocated bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refillLevel(now)
	if !isAllocated {
		share = Amounts{max(b.share[Writes], b.evenShare), max(b.share[Bytes], b.evenShare)}
	}
	b.share = share
}
