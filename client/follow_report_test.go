package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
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
