package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestShortFollowRepeatsItsFailedReport(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		fake.runLocked(func() { fake.refusesReports = true })
		require.NoError(t, fake.newClient(t, Config{}).Follow(t.Context(), FollowOptions{ConsumerName: "job"}, func(context.Context, *Batch) error {
			fake.runLocked(func() { fake.refusesReports = false })
			return StopFollow(nil)
		}))
		fake.runLocked(func() { assert.NotEmpty(t, fake.reports) })
	})
}

func TestUnknownPositionIsReportedAsTheCursorThatOpenedTheStream(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client := fake.newClient(t, Config{})
		// followWrites returns the first and the last cursor of a run, and its final report.
		followWrites := func(ctx context.Context, from Cursor) (first, last Cursor, report *rootdiffv1.ConsumerReport) {
			options := FollowOptions{ConsumerName: "job", LoadCursors: func(context.Context) (map[uint32]Cursor, error) { return map[uint32]Cursor{0: from}, nil }}
			_, err := client.Put(t.Context(), []byte("key"), []byte(rand.Text()))
			require.NoError(t, err)
			batchCount := 0
			require.NoError(t, client.Follow(ctx, options, func(ctx context.Context, batch *Batch) error {
				if batchCount++; batchCount == 4 {
					return StopFollow(nil)
				}
				first, last = cmp.Or(first, batch.Cursor), batch.Cursor
				_, err := client.Put(t.Context(), []byte("key"), []byte(rand.Text()))
				return err
			}))
			fake.runLocked(func() {
				report = fake.reports[slices.IndexFunc(fake.reports, (*rootdiffv1.ConsumerReport).GetIsFinal)]
				fake.reports = nil
			})
			return first, last, report
		}
		first, last, report := followWrites(rpc.WithUnknownPosition(t.Context()), "")
		assert.Equal(t, []uint64{getOldestGeneration(first)}, report.Generations)
		assert.True(t, report.IsTransient)
		_, _, resumedReport := followWrites(rpc.WithUnknownPosition(t.Context()), last)
		assert.Equal(t, []uint64{getOldestGeneration(last)}, resumedReport.Generations)
		assert.Equal(t, report.SlotNumbers, resumedReport.SlotNumbers)
		_, last, report = followWrites(t.Context(), "")
		assert.Equal(t, []uint64{getOldestGeneration(last)}, report.Generations)
		assert.NotEqual(t, report.SlotNumbers, resumedReport.SlotNumbers)
		assert.False(t, report.IsTransient)
	})
}

func TestRunContinuesTheSlotThatAnotherProcessHasStored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		fake := startFakeCluster(t, 1)
		client, otherSlot := fake.newClient(t, Config{}), wire.DrawSlotID("job")
		var stored Cursor
		options := FollowOptions{ConsumerName: "job", OnError: func(error) {}}
		options.LoadCursors = func(context.Context) (map[uint32]Cursor, error) { return map[uint32]Cursor{0: stored}, nil }
		require.NoError(t, client.Follow(t.Context(), options, func(_ context.Context, batch *Batch) error {
			info, err := ParseCursor(batch.Cursor)
			require.NoError(t, err)
			if stored != "" {
				assert.Equal(t, otherSlot, info.Slot)
				return StopFollow(nil)
			}
			info.Slot = otherSlot
			stored = info.GetCursor()
			return errors.New("the swap of the cursor failed")
		}))
		fake.runLocked(func() {
			final := fake.reports[slices.IndexFunc(fake.reports, (*rootdiffv1.ConsumerReport).GetIsFinal)]
			assert.Equal(t, []uint64{otherSlot.Number}, final.SlotNumbers)
			assert.True(t, final.IsTransient)
		})
	})
}
