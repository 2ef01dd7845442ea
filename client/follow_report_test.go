package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

func TestShortFollowRepeatsItsFailedReport(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	fake.runLocked(func() { fake.refusesReports = true })
	require.NoError(t, fake.newClient(t, Config{}).Follow(t.Context(), FollowOptions{ConsumerName: "job"}, func(context.Context, *Batch) error {
		fake.runLocked(func() { fake.refusesReports = false })
		return StopFollow(nil)
	}))
	fake.runLocked(func() { assert.NotEmpty(t, fake.reports) })
}

func TestReportsWithoutAPositionShareAnIDThatEarlierClientsDoNotUse(t *testing.T) {
	t.Parallel()
	fake := startFakeCluster(t, 1)
	client := fake.newClient(t, Config{})
	for range 2 {
		require.NoError(t, client.Follow(rpc.WithUnknownPosition(t.Context()), FollowOptions{ConsumerName: "job"}, func(context.Context, *Batch) error { return StopFollow(nil) }))
	}
	fake.runLocked(func() {
		assert.GreaterOrEqual(t, len(fake.reports), 2)
		for _, report := range fake.reports {
			assert.NotZero(t, report.ReporterId)
			assert.Equal(t, fake.reports[0].ReporterId, report.ReporterId)
		}
	})
}
