//go:build cluster

package operations

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

func TestRetentionChangesOnLiveCluster(t *testing.T) {
	const initialRetention = 10 * time.Second
	c := startCluster(t, localcluster.Config{ShardCount: 1, Retention: initialRetention})
	store, writeCount := c.newClient(), 0
	writeRoot := func() client.Cursor {
		writeCount++
		_, err := store.Put(c.newContext(), []byte("parcel/1"), fmt.Append(nil, writeCount))
		require.NoError(t, err)
		roots, err := store.ListShards(c.newContext())
		require.NoError(t, err)
		return roots[0].Cursor
	}
	readDiff := func(from client.Cursor) error {
		return store.Diff(c.newContext(), client.DiffOptions{From: from}, func(client.Page) error { return nil })
	}
	cursor := writeRoot()
	c.requireExitCode(0, "cluster", "set", "--retention", "1h")
	for deadline := time.Now().Add(2 * initialRetention); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		writeRoot()
		require.NoError(t, readDiff(cursor))
	}
	assert.Equal(t, 3*3600.0, c.sumMetric("rootdiff_retention_seconds"))

	c.requireExitCode(2, "cluster", "set", "--retention", "1s") // It needs --force without a terminal.
	require.NoError(t, readDiff(cursor))
	c.requireExitCode(0, "cluster", "set", "--retention", "1s", "--force")
	c.waitUntil(func(collect *assert.CollectT) {
		assert.ErrorIs(collect, readDiff(cursor), client.ErrResnapshotRequired)
	})
	c.requireExitCode(0, "cluster", "set", "--retention", "1h")
	writeRoot()
	require.NoError(t, readDiff(writeRoot()))
}

func TestConsumerListShowsLagAndExpiry(t *testing.T) {
	const retentionMs = 3_600_000
	c := startCluster(t, localcluster.Config{ShardCount: 1, Retention: retentionMs * time.Millisecond})
	store := c.newClient()
	var followers sync.WaitGroup
	t.Cleanup(followers.Wait)
	startFollower := func(name string, isBlocking bool) context.CancelFunc {
		ctx, cancel := context.WithCancel(t.Context())
		follower := c.newClient()
		followers.Go(func() {
			_ = follower.Follow(ctx, client.FollowOptions{ConsumerName: name}, func(ctx context.Context, batch *client.Batch) error { // It ends with ctx.
				if isBlocking && len(batch.Changes) > 0 {
					<-ctx.Done()
				}
				return nil
			})
		})
		return cancel
	}
	type consumer struct {
		Name             string
		IsOnline         bool  `json:"is_online"`
		BehindShardCount int   `json:"behind_shard_count"`
		LagMs            int64 `json:"lag_ms"`
		ExpiresInMs      int64 `json:"expires_in_ms"`
	}
	listConsumers := func(collect *assert.CollectT) map[string]consumer {
		var response struct{ Consumers []consumer }
		c.decodeOutput(collect, &response, "consumer", "list")
		require.Len(collect, response.Consumers, 3)
		consumers := map[string]consumer{}
		for _, entry := range response.Consumers {
			consumers[entry.Name] = entry
		}
		return consumers
	}
	startFollower("current", false)
	startFollower("blocked", true)
	stopFollower := startFollower("offline", false)
	c.waitUntil(func(collect *assert.CollectT) { assert.True(collect, listConsumers(collect)["offline"].IsOnline) })
	stopFollower()
	_, err := store.Put(c.newContext(), []byte("parcel/1"), []byte("loaded"))
	require.NoError(t, err)

	c.waitUntil(func(collect *assert.CollectT) {
		consumers := listConsumers(collect)
		assert.Equal(collect, consumer{Name: "current", IsOnline: true, ExpiresInMs: retentionMs}, consumers["current"])
		assert.False(collect, consumers["offline"].IsOnline)
		assert.True(collect, consumers["blocked"].IsOnline)
		assert.Equal(collect, 1, consumers["blocked"].BehindShardCount)
		for _, name := range []string{"blocked", "offline"} {
			assert.Greater(collect, consumers[name].LagMs, int64(20_000), name)
			assert.Equal(collect, retentionMs-consumers[name].LagMs, consumers[name].ExpiresInMs, name)
		}
	})
	text := c.requireExitCode(0, "consumer", "list")
	t.Log(text)
	assert.Regexp(t, `(?m)^offline .* 5\dm\d+s`, text)
	assert.Equal(t, 1.0, c.sumMetric("rootdiff_cluster_offline_consumers"))
	assert.Greater(t, c.sumMetric("rootdiff_cluster_max_consumer_lag_seconds"), 20.0)
	assert.Greater(t, c.sumMetric(`rootdiff_consumer_online_lag_seconds{consumer="blocked",kind="consumer"}`), 20.0)
	assert.Equal(t, 1.0, c.sumMetric(`rootdiff_consumer_offline_instances{consumer="offline",kind="consumer"}`))
}

func runPromtool(t *testing.T, input []byte, arguments ...string) {
	command := exec.CommandContext(t.Context(), "promtool", arguments...)
	command.Stdin = bytes.NewReader(input)
	output, err := command.CombinedOutput()
	assert.NoError(t, err, "promtool %v: %s", arguments, output)
}

func TestMetricsAlertsAndProfiles(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	runPromtool(t, nil, "check", "rules", "../../deploy/alerts.yml")
	runPromtool(t, nil, "test", "rules", "../../deploy/alerts_test.yml")
	_, err := c.newClient().Put(c.newContext(), []byte("parcel/1"), []byte("loaded"))
	require.NoError(t, err)
	var followers sync.WaitGroup
	t.Cleanup(followers.Wait)
	follower := c.newClient()
	followers.Go(func() {
		_ = follower.Follow(t.Context(), client.FollowOptions{Group: "billing"}, func(context.Context, *client.Batch) error { return nil }) // It ends with the test.
	})
	c.waitUntil(func(collect *assert.CollectT) { assert.Equal(collect, 1.0, c.sumMetric("rootdiff_cluster_consumers")) })
	var exposition strings.Builder
	for _, node := range c.Nodes() {
		body, err := node.Fetch(c.newContext(), "/metrics")
		require.NoError(t, err)
		runPromtool(t, body, "check", "metrics")
		exposition.Write(body)
	}
	// It needs TLS, so test/security checks it.
	const tlsMetric = "rootdiff_certificate_expiry_timestamp_seconds"
	for _, path := range []string{"../../deploy/alerts.yml", "../../docs/operations.md"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		names := regexp.MustCompile(`rootdiff_[a-z_]*[a-z]\b`).FindAllString(string(text), -1)
		require.NotEmpty(t, names)
		for _, name := range names {
			assert.True(t, name == tlsMetric || strings.Contains(exposition.String(), "# TYPE "+name+" "), "%s names %s, which no node exports", path, name)
		}
	}
	// Only these metrics bound the values of their labels.
	const allowedSeries = `^rootdiff_(\w+\{le="[^"]*"|consumer_\w+\{consumer="[^"]*",kind="\w+"|request\w+\{((le|operation|code|token)="[^"]*",?)+)\}$`
	for _, series := range regexp.MustCompile(`(?m)^rootdiff_\w+\{.*\}`).FindAllString(exposition.String(), -1) {
		assert.Regexp(t, allowedSeries, series)
	}
	assert.Equal(t, 1.0, c.sumMetric("rootdiff_writes_total"))

	for _, path := range []string{"heap", "goroutine", "profile?seconds=1"} {
		command := exec.CommandContext(c.newContext(), "go", "tool", "pprof", "-top", "http://"+c.Nodes()[0].HTTPAddress+"/debug/pprof/"+path)
		command.Env = append(os.Environ(), "PPROF_TMPDIR="+t.TempDir())
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
		assert.Contains(t, string(output), "flat%")
	}

	// The series behind the alerts for a dead node and a lost quorum.
	c.Kill(0)
	c.waitUntil(func(collect *assert.CollectT) {
		assert.Equal(collect, 3.0, c.sumMetric("rootdiff_cluster_nodes"))
		assert.Equal(collect, 2.0, c.sumMetric("rootdiff_cluster_live_nodes"))
		assert.Equal(collect, float64(c.ShardCount()), c.sumMetric("rootdiff_cluster_under_replicated_shards"))
	})
	c.Kill(1)
	c.waitUntil(func(collect *assert.CollectT) {
		assert.Equal(collect, float64(c.ShardCount()), c.sumMetric("rootdiff_replicas_without_quorum"))
		assert.Greater(collect, c.sumMetric("rootdiff_metadata_sync_age_seconds"), 5.0)
		_, err := c.Nodes()[2].Fetch(c.newContext(), "/readyz")
		assert.ErrorContains(collect, err, "503")
	})
	_, err = c.Nodes()[2].Fetch(c.newContext(), "/livez")
	assert.NoError(t, err)
}
