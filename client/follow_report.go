package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// secondReportDelay follows the first report of a run, which precedes the pages that date its cursors.
	secondReportDelay = wire.ConsumerReportInterval / 5
	// minReportGap bounds the rate of the reports that a closed or replaced slot calls for.
	minReportGap = wire.ConsumerReportInterval / 20
	// finalReportTimeout allows for one node that does not answer.
	finalReportTimeout = 2 * wire.SlotRequestTimeout
)

// reporter is the state of runReporter.
type reporter struct {
	*follower
	prefixes        [][]byte
	runID, sequence uint64
	// currentAt holds, like shards, the last report at which the copy was known to be current, or 0.
	currentAt []time.Duration
	// address is the node that got the last report, or empty.
	address string
}

// runReporter reports the consumer's slots and lag, also while its handlers are blocked. No read waits for a report, unless
// the name has a hold and the slot is not open.
func (f *follower) runReporter(selection *diffSelection) {
	r := &reporter{follower: f, prefixes: selection.prefixes, runID: rand.Uint64(), currentAt: make([]time.Duration, len(f.shards))}
	var errorReportedAt time.Time
	for delay, isAwaited := wait.AddJitter(secondReportDelay), false; f.ctx.Err() == nil; delay = wire.ConsumerReportInterval {
		startedAt := time.Now()
		err := r.sendReport(f.ctx, wire.ConsumerReportInterval)
		if err != nil && isAwaited && f.ctx.Err() == nil && time.Since(errorReportedAt) >= wire.ConsumerReportInterval {
			errorReportedAt = time.Now()
			f.mutex.Lock()
			f.errors = append(f.errors, fmt.Errorf("report the slot of consumer %q, which a hold waits for: %w", f.options.ConsumerName, err))
			wait.Notify(f.subscription.wake)
			f.mutex.Unlock()
		}
		wait.Sleep(f.ctx, minReportGap-time.Since(startedAt))
		select {
		case <-f.reportDue:
			isAwaited = true
		case <-time.After(delay - time.Since(startedAt)):
			isAwaited = false
		case <-f.ctx.Done():
		}
	}
	// Its loss only leaves the range wider, and the consumer online for a while. Follow returns the cause of its end.
	_ = r.sendReport(context.WithoutCancel(f.ctx), finalReportTimeout)
}

// isPositionKnown reports whether the consumer has stored the cursor of each batch whose handler has returned.
func (f *follower) isPositionKnown() bool {
	return !f.options.DeferConfirmation && !rpc.IsPositionUnknown(f.ctx)
}

// sendReport returns nil if the metadata leader has recorded the report.
func (r *reporter) sendReport(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	report, slots := r.buildReport()
	response, err := callSlots(ctx, r.cluster, &r.address, rootdiffv1.ReplicaClient.ReportConsumer, report)
	if err != nil {
		return err
	}
	if response.Problem != "" {
		r.address = r.cluster.routing.Load().drawGroupAddress(r.address) // The node may be cut off from the leader.
		return apierror.New(apierror.Unavailable, "%s", response.Problem)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var fenced []*followedShard
	for index, shardID := range r.shardIDs {
		if shard := r.shards[index]; shard.slot == slots[index] {
			shard.needsClaim = false
			if containsShard(response.FencedShards, shardID) {
				fenced = append(fenced, shard)
			}
		}
	}
	if len(fenced) > 0 && !report.IsFinal {
		r.replaceFencedSlots(fenced)
	}
	return nil
}

// callSlots tries one node after another, starting at *address unless that is empty, until one accepts or refuses request.
// method is a method expression of rootdiffv1.ReplicaClient.
func callSlots[Request, Response any](ctx context.Context, c *cluster, address *string,
	method func(rootdiffv1.ReplicaClient, context.Context, Request, ...grpc.CallOption) (*Response, error), request Request) (response *Response, err error) {
	if *address == "" {
		*address = c.selectSlotAddress()
	}
	err = c.retryGroupCall(ctx, func(*string) *Error {
		connection, err := c.client.getConnection(*address)
		if err != nil {
			return apierror.Convert(err)
		}
		callContext, cancel := context.WithTimeout(rpc.WithClusterID(ctx, c.id[:]), wire.SlotRequestTimeout)
		defer cancel()
		response, err = method(rootdiffv1.NewReplicaClient(connection), callContext, request)
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			*address = c.routing.Load().drawGroupAddress(*address)
		}
		return apierror.Convert(err)
	})
	return response, err
}

// selectSlotAddress returns a relay, so that few nodes need a connection to the metadata leader, and if possible one that
// the client already uses.
func (c *cluster) selectSlotAddress() string {
	routing := c.routing.Load()
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for _, node := range c.nodes {
		if slices.Contains(routing.relayIDs, node.id) && !node.isDown() {
			return node.address
		}
	}
	return routing.drawGroupAddress("")
}

// describeInstance names the selected shards. shards is sorted.
func (o *FollowOptions) describeInstance(shards []uint32) string {
	switch {
	case o.Partition.Count > 0:
		return fmt.Sprintf("%d/%d", o.Partition.Index, o.Partition.Count)
	case len(o.Shards) == 0:
		return ""
	case int(shards[len(shards)-1]-shards[0]) == len(shards)-1:
		return fmt.Sprintf("shards %d..%d", shards[0], shards[len(shards)-1])
	}
	return wire.AbbreviateLabel(fmt.Sprint("shards ", shards))
}

// buildReport returns the next report, and the slot that it gives each shard.
func (r *reporter) buildReport() (report *rootdiffv1.ConsumerReport, slots []SlotID) {
	r.sequence++
	report = &rootdiffv1.ConsumerReport{
		Name: r.options.ConsumerName, Instance: r.options.describeInstance(r.shardIDs), Prefixes: r.prefixes, ReporterId: r.runID, Sequence: r.sequence,
		ShardCount: uint32(len(r.shards)), Shards: r.shardIDs, IsLagUnknown: r.options.DeferConfirmation,
		IsFinal: r.ctx.Err() != nil,
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	select {
	case <-r.reportDue:
	default:
	}
	// Processes that share their cursors fence each other, and the one that stops may leave a slot behind.
	report.IsTransient = r.options.LoadCursors == nil || !r.isPositionKnown() || r.sharesStore
	r.addLag(report)
	for index, shardID := range r.shardIDs {
		shard := r.shards[index]
		generation := shard.openingGeneration
		if r.isPositionKnown() || shard.cursor == "" {
			generation = getOldestGeneration(shard.cursor) // From generation 0 a hold keeps everything.
		}
		slotIndex := slices.Index(report.SlotNumbers, shard.slot.Number)
		if slotIndex < 0 {
			slotIndex, report.SlotNumbers = len(report.SlotNumbers), append(report.SlotNumbers, shard.slot.Number)
		}
		slots, report.SlotIndexes, report.Generations = append(slots, shard.slot), append(report.SlotIndexes, uint32(slotIndex)), append(report.Generations,
			generation)
		if shard.needsClaim {
			report.ClaimedShards = append(report.ClaimedShards, shardID)
		}
	}
	if len(report.SlotNumbers) <= 1 {
		report.SlotIndexes = nil
	}
	return report, slots
}

// addLag counts a shard as current only if the handler has applied its newest root and its doorbells arrive. It requires the mutex.
func (r *reporter) addLag(report *rootdiffv1.ConsumerReport) {
	confirmed := r.copyConfirmedShards()
	r.collectDoorbells()
	wait.Notify(r.subscription.wake)
	now := getMonotonicTime()
	for index, shardID := range r.shardIDs {
		shard, since := r.shards[index], now
		if shard.isBehind {
			since = shard.behindSince
			report.IsAgeUnknown = report.IsAgeUnknown || shard.cursor != "" && !shard.hasKnownAge
		}
		switch {
		case confirmed.hasShard(shardID) && !shard.needsCurrentRoot:
			r.currentAt[index] = since
		case r.currentAt[index] != 0:
			since = min(since, r.currentAt[index])
		case shard.cursor != "" || !shard.isBehind:
			report.IsLagUnknown = true // No answer has given the age of the cursor, or no doorbell has arrived.
		}
		if shard.isBehind || !confirmed.hasShard(shardID) {
			report.BehindShardCount++
			report.LagMs = max(report.LagMs, uint64((now - since).Milliseconds()))
		}
	}
}
