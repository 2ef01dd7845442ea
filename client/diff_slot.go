package client

import (
	"context"
	"errors"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// waitForSlotPage is waitForPage for a Diff, which sends no reports. If the slot of its cursor is closed, it reopens that
// and repeats the request with startPage, so a hold also covers the cursors of its pages. It returns the call that has succeeded.
func (r *diffReader) waitForSlotPage(ctx context.Context, call *readCall, startPage func() *readCall) (*readCall, *rootdiffv1.PageReadResult, error) {
	client := r.cluster.client
	page, err := client.waitForPage(ctx, call)
	if !errors.Is(err, apierror.SlotClosed) {
		return call, page, err
	}
	ctx, cancel := client.withTimeout(ctx)
	defer cancel()
	if err := r.reopenSlot(ctx); err != nil {
		return nil, nil, err
	}
	// The shard applies the reopening a moment later.
	for failureCount := 1; errors.Is(err, apierror.SlotClosed); failureCount++ {
		if !wait.Sleep(ctx, wait.GetBackoff(failureCount, groupRetryDelay, 5*groupRetryDelay)) {
			return nil, nil, newTimeoutError("reopening of the slot", apierror.Convert(err), ctx.Err())
		}
		call = startPage()
		page, err = client.waitForPage(ctx, call)
	}
	return call, page, err
}

// reopenSlot leaves r without a slot if the cluster has forgotten it, or the credential may not use its consumer's name.
func (r *diffReader) reopenSlot(ctx context.Context) error {
	request := &rootdiffv1.ReopenSlotRequest{SlotNameHash: r.slot.NameHash, SlotNumber: r.slot.Number, Shard: r.shard}
	response, err := callSlots(ctx, r.cluster, new(string), rootdiffv1.ReplicaClient.ReopenSlot, request)
	if err == nil && !response.IsOpen {
		r.slot = SlotID{}
	}
	return err
}
