package quota

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// A priority cannot protect a light token from one at full speed, since their writes share logs, disks and processors. So while a
// light token writes anywhere in the cluster, bulk writes take turns, with pauses in which most light writes find the nodes idle.

const (
	// MinBulkBytes is the size of a request, or the mean of a message's batches, that only a backlog produces. A feed that
	// keeps up has smaller batches, and is never held. They cost more per write, so one that has fallen behind still recovers.
	MinBulkBytes = 32 << 10
	// MaxTurnWait bounds the wait of a message, after which it is refused. It is below a client's limit of silence.
	MaxTurnWait = 400 * time.Millisecond
	// A node has turnBytesPerCore for each core, and at least minTurnBytes, in bulk writes that run or pause.
	turnBytesPerCore, minTurnBytes = 64 << 10, 256 << 10
	// pauseFactor is the ratio of a turn's pause to its write.
	pauseFactor = 4
	// maxTurnDuration ends a turn whatever its write does, or proportionally later if that exceeds all of a node's turn bytes.
	// So at any distance, and beside an unavailable shard, three nodes take a client's full buffer within its default timeout.
	maxTurnDuration = 80 * time.Millisecond
	// maxRequestWait is longer than MaxTurnWait, since a request holds up no other, and not every caller retries.
	maxRequestWait = 5 * time.Second
)

// FairShare divides a node between light and bulk tokens. It is safe for concurrent use, and nil admits everything.
type FairShare struct {
	// Activity has the writes that arrive at this node.
	Activity  Activity
	limiter   *Limiter
	activated chan struct{}
	// clusterTokens is nil before the first call of SetLightTokens.
	clusterTokens atomic.Pointer[lightTokens]
	turns         *semaphore.Weighted
	turnBytes     int
	turnCount     atomic.Uint64
}

type lightTokens struct {
	names     []string
	expiresAt time.Time
}

// NewFairShare returns that of a node with coreCount cores. It holds no token that has a limit in limiter.
func NewFairShare(limiter *Limiter, coreCount int) *FairShare {
	turnBytes := max(coreCount*turnBytesPerCore, minTurnBytes)
	return &FairShare{limiter: limiter, activated: make(chan struct{}, 1), turns: semaphore.NewWeighted(int64(turnBytes)), turnBytes: turnBytes}
}

// Activated gets a signal when Activity is no longer empty.
func (s *FairShare) Activated() <-chan struct{} { return s.activated }

// GetTurnCount counts the successful calls of WaitForTurn.
func (s *FairShare) GetTurnCount() uint64 { return s.turnCount.Load() }

// SetLightTokens takes the metadata leader's answer to a report.
func (s *FairShare) SetLightTokens(now time.Time, names []string) {
	s.clusterTokens.Store(&lightTokens{names, now.Add(activityLifetime)})
}

// RecordWrite notes a token's request or message, and reports whether its writes need turns. Write-backs yield to
// other writes, so they do not make their token light.
func (s *FairShare) RecordWrite(now time.Time, tokenName string, isBulk, isWriteBack bool) (needsTurn bool) {
	if s == nil || isWriteBack && !isBulk {
		return false
	}
	if s.Activity.RecordWrite(now, tokenName, isBulk) {
		wait.Notify(s.activated)
	}
	if !isBulk || s.limiter.GetBucket(tokenName) != nil {
		return false
	}
	// The token itself may have been light until this write.
	if known := s.clusterTokens.Load(); known != nil && now.Before(known.expiresAt) && slices.ContainsFunc(known.names, func(name string) bool { return name != tokenName }) {
		return true
	}
	return len(s.Activity.ListLightTokens(now)) > 0
}

// WaitForTurn admits bulk writes of byteCount bytes in the order of their arrival, or returns overloaded once ctx has ended.
// The caller calls endTurn when the writes have ended.
func (s *FairShare) WaitForTurn(ctx context.Context, tokenName string, byteCount int) (endTurn func(), _ error) {
	weight := int64(min(byteCount, s.turnBytes))
	if s.turns.Acquire(ctx, weight) != nil {
		return nil, apierror.New(apierror.Overloaded, "token %q writes at full speed while other tokens write; a rate limit would replace its share", tokenName)
	}
	s.turnCount.Add(1)
	maxDuration := maxTurnDuration * time.Duration(max(byteCount, s.turnBytes)) / time.Duration(s.turnBytes)
	startedAt, release := time.Now(), time.AfterFunc(maxDuration, func() { s.turns.Release(weight) })
	return func() {
		if elapsed := time.Since(startedAt); release.Stop() {
			release.Reset(min(pauseFactor*elapsed, maxDuration-elapsed))
		}
	}, nil
}

// AdmitRequest is RecordWrite and WaitForTurn for a request of byteCount bytes.
func (s *FairShare) AdmitRequest(ctx context.Context, tokenName string, byteCount int, isWriteBack bool) (endTurn func(), _ error) {
	if !s.RecordWrite(time.Now(), tokenName, byteCount >= MinBulkBytes, isWriteBack) {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxRequestWait)
	defer cancel()
	return s.WaitForTurn(ctx, tokenName, byteCount)
}
