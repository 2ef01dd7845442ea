package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// CursorReporter is one run of a named consumer that reads with Diff in place of Follow, such as a periodic job. Its reports
// list the consumer, and let a hold keep its cursors. It is not safe for concurrent use.
type CursorReporter struct {
	client          *Client
	name            string
	slot            SlotID
	runID, sequence uint64
	address         string
}

// NewCursorReporter continues slot, which the consumer has stored with its cursors, or starts a new one if that is not of name.
func (c *Client) NewCursorReporter(name string, slot SlotID) *CursorReporter {
	if slot.NameHash != wire.HashConsumerName(name) || slot.IsGroup() {
		slot = wire.DrawSlotID(name)
	}
	return &CursorReporter{client: c, name: name, slot: slot, runID: rand.Uint64()}
}

// GetSlot returns the slot to store for the next run.
func (r *CursorReporter) GetSlot() SlotID { return r.slot }

// Report records that the consumer needs the roots from cursors on, which have no filter and are of distinct shards. It takes
// those shards from any other run of the slot. A hold covers the roots that are published until 1% of the retention after the
// last report, so repeat it every few seconds while the run reads. isFinal marks the last.
func (r *CursorReporter) Report(ctx context.Context, cursors []Cursor, isFinal bool) error {
	ctx, cancel := r.client.withTimeout(ctx)
	defer cancel()
	cluster, err := r.client.getCluster(ctx)
	if err != nil {
		return err
	}
	infos := make([]CursorInfo, len(cursors))
	for index, cursor := range cursors {
		if infos[index], err = cluster.parseCursor(cursor); err != nil {
			return err
		}
	}
	slices.SortFunc(infos, func(a, b CursorInfo) int { return cmp.Compare(a.Shard, b.Shard) })
	r.sequence++
	report := &rootdiffv1.ConsumerReport{
		Name: r.name, ReporterId: r.runID, Sequence: r.sequence, ShardCount: uint32(len(infos)), SlotNumbers: []uint64{r.slot.Number},
		IsFinal: isFinal, IsAgeUnknown: !isFinal,
	}
	for _, info := range infos {
		report.Shards, report.Generations = append(report.Shards, info.Shard), append(report.Generations, info.GetOldestGeneration())
	}
	report.ClaimedShards = report.Shards
	response, err := callSlots(ctx, cluster, &r.address, rootdiffv1.ReplicaClient.ReportConsumer, report)
	if err == nil && response.Problem != "" {
		r.address = cluster.routing.Load().drawGroupAddress(r.address) // The node may be cut off from the leader.
		return apierror.New(apierror.Unavailable, "%s", response.Problem)
	}
	return err
}
