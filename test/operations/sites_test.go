//go:build cluster

package operations

import (
	"bufio"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// TestSiteRunbooks follows docs/sites.md through a cut link, the loss of the primary site, and the failback.
func TestSiteRunbooks(t *testing.T) {
	const exitNotFound, exitConditionFailed = 3, 4
	c := startCluster(t, localcluster.Config{ShardCount: 2, Sites: []string{"a", "b"}, Proxies: true, OnExit: func(int, error) {}})
	siteA, siteB := []int{0, 1, 2}, []int{3, 4, 5}
	waitUntilHealthy := func(sites string) {
		c.waitUntil(func(t *assert.CollectT) {
			output, exitCode := c.runCommand("status", "--check")
			assert.Zero(t, exitCode, output)
			assert.Contains(t, output, sites)
		})
	}
	c.requireExitCode(exitConditionFailed, "cluster", "switchover", "--to", "b")
	c.requireExitCode(exitConditionFailed, "cluster", "set", "--standby-site", "a")
	c.requireExitCode(exitNotFound, "cluster", "set", "--standby-site", "c")
	c.requireExitCode(0, "cluster", "set", "--standby-site", "b")
	waitUntilHealthy("primary a, standby b")

	// The writer knows only the primary site, and the follower is a stream of a standby node.
	store, err := client.New(client.Config{Endpoints: c.Endpoints()[:len(siteA)], Timeout: waitTimeout})
	require.NoError(t, err)
	defer store.Close()
	putKey := func(value string) {
		_, err := store.Put(c.newContext(), []byte("invoice"), []byte(value))
		require.NoError(t, err)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.Nodes()[siteB[0]].HTTPAddress+"/v1/follow?standby_only=true", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The deferred call closes it.
	require.NoError(t, err)
	defer response.Body.Close()
	var stream atomic.Value
	stream.Store("")
	go func() {
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			stream.Store(stream.Load().(string) + lines.Text())
		}
	}()
	writeAndFollow := func(value string) {
		putKey(value)
		c.waitUntil(func(t *assert.CollectT) { assert.Contains(t, stream.Load(), value) })
	}
	writeAndFollow("first-value")

	c.Network.Partition(siteA, siteB)
	putKey("lost-value")
	c.waitUntil(func(t *assert.CollectT) {
		assert.Greater(t, c.readMetrics(siteB[0])["rootdiff_standby_lag_seconds"], 2.0)
	})
	for _, index := range siteA {
		c.Kill(index)
	}
	assert.Contains(t, c.requireExitCode(0, "cluster", "recover", "--lost-site", "a", "--dry-run"), "at most the writes since")
	assert.Contains(t, c.requireExitCode(0, "cluster", "recover", "--lost-site", "a", "--force"), "Restarted 3 groups")
	// The proxies still hold what site a sent. Before the recovery, site b would rightly accept lost-value from them.
	c.Network.Heal()
	writeAndFollow("second-value")
	waitUntilHealthy("primary b, no standby")

	for _, index := range siteA {
		require.NoError(t, os.RemoveAll(c.Nodes()[index].DataDirectory))
		require.NoError(t, c.Restart(index))
	}
	require.NoError(t, c.WaitUntilReady(c.newContext()))
	c.requireExitCode(0, "cluster", "set", "--standby-site", "a")
	waitUntilHealthy("primary b, standby a")
	c.requireExitCode(0, "cluster", "switchover", "--to", "a")
	waitUntilHealthy("primary a, standby b")
	writeAndFollow("third-value")
	assert.NotContains(t, stream.Load(), "lost-value")
	assert.Equal(t, 2, strings.Count(stream.Load().(string), `"snapshot_begin":true`), "one snapshot for each shard")
}
