package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	consumerReportInterval = 5 * time.Second
	reportAttemptTimeout   = time.Second
	// finalReportTimeout allows for one node that does not answer.
	finalReportTimeout = 2 * reportAttemptTimeout
	// unknownPositionReporterID differs from 0, with which earlier clients report their generations.
	unknownPositionReporterID = 1
)

// runReporter reports the consumer's lag, also while its handlers are blocked. A hold covers the cursors that follow a
// report, so after Follow has ended, the last one is repeated until it has arrived or, under a hold, until it is committed.
func (f *follower) runReporter(selection *diffSelection) {
	// currentAt holds, like f.shards, the last report at which the copy was known to be current, or 0.
	currentAt := make([]time.Duration, len(f.shards))
	// A report without generations is held from the start, so the streams of a proxy can share an ID.
	reporterID := uint64(unknownPositionReporterID)
	if f.isPositionKnown() {
		reporterID = rand.Uint64()
	}
	// The first report reopens a hold before the cursors move on, and the second has their age.
	for isFirst, delay := true, wait.AddJitter(time.Second); ; isFirst, delay = false, consumerReportInterval {
		report := f.buildReport(currentAt)
		report.Prefixes, report.ReporterId, report.IsFirst = selection.prefixes, reporterID, isFirst
		startedAt := time.Now()
		address, isHeld, err := f.cluster.sendReport(f.ctx, "", report, consumerReportInterval)
		if !wait.Sleep(f.ctx, delay-time.Since(startedAt)) || f.ctx.Err() != nil {
			if err != nil || isHeld {
				report.NeedsCommit = true
				// The node at address may still have the report in its queue. Follow returns the cause of its end.
				_, _, _ = f.cluster.sendReport(context.WithoutCancel(f.ctx), address, report, finalReportTimeout)
			}
			return
		}
	}
}

// isPositionKnown reports whether the consumer has stored the cursor of each batch whose handler has returned.
func (f *follower) isPositionKnown() bool {
	return !f.options.DeferConfirmation && !rpc.IsPositionUnknown(f.ctx)
}

// sendReport tries one node after another, starting with firstAddress unless that is empty, until one accepts or refuses report.
func (c *cluster) sendReport(ctx context.Context, firstAddress string, report *rootdiffv1.ConsumerReport, timeout time.Duration) (lastAddress string, isHeld bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = c.retryGroupCall(ctx, func(address *string) *Error {
		connected := c.sampleAddresses()
		switch {
		case *address == "" && firstAddress != "":
			*address = firstAddress
		case *address == "" && len(connected) > 0:
			*address = connected[0]
		default:
			*address = c.routing.Load().drawGroupAddress(*address)
		}
		lastAddress = *address
		connection, err := c.client.getConnection(*address)
		if err != nil {
			return apierror.Convert(err)
		}
		callContext, cancel := context.WithTimeout(rpc.WithClusterID(ctx, c.id[:]), reportAttemptTimeout)
		defer cancel()
		response, err := rootdiffv1.NewReplicaClient(connection).ReportConsumer(callContext, report)
		if err != nil {
			return apierror.Convert(err)
		}
		isHeld = response.IsHeld
		return nil
	})
	return lastAddress, isHeld, err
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

// buildReport counts a shard as current only if the handler has applied its newest root and its doorbells
// arrive. It updates currentAt.
func (f *follower) buildReport(currentAt []time.Duration) *rootdiffv1.ConsumerReport {
	report := &rootdiffv1.ConsumerReport{
		Name: f.options.ConsumerName, Instance: f.options.describeInstance(f.shardIDs), ShardCount: uint32(len(f.shards)), IsLagUnknown: f.options.DeferConfirmation,
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	confirmed := f.cluster.hub.copyConfirmedShards()
	f.collectDoorbells()
	wait.Notify(f.subscription.wake)
	now, isPositionKnown := getMonotonicTime(), f.isPositionKnown()
	for index, shardID := range f.shardIDs {
		shard, since := &f.shards[index], now
		if shard.isBehind {
			since = shard.behindSince
		}
		switch {
		case confirmed.hasShard(shardID) && !shard.needsCurrentRoot:
			currentAt[index] = since
		case currentAt[index] != 0:
			since = min(since, currentAt[index])
		case shard.cursor != "" || !shard.isBehind:
			report.IsLagUnknown = true // No answer has given the age of the cursor, or no doorbell has arrived.
		}
		if isPositionKnown {
			// From generation 0 a hold keeps everything.
			report.Shards, report.Generations = append(report.Shards, shardID), append(report.Generations, getOldestGeneration(shard.cursor))
		}
		if shard.isBehind || !confirmed.hasShard(shardID) {
			report.BehindShardCount++
			report.LagMs = max(report.LagMs, uint64((now - since).Milliseconds()))
		}
	}
	return report
}
