//go:build cluster

package operations

import (
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

type consumerStatus struct {
	Name, Instance string
	IsOnline       bool  `json:"is_online"`
	IsLagUnknown   bool  `json:"is_lag_unknown"`
	LagMs          int64 `json:"lag_ms"`
}

// listConsumers returns the consumers by name and instance, separated by a colon.
func (c *cluster) listConsumers(t require.TestingT) map[string]consumerStatus {
	var response struct{ Consumers []consumerStatus }
	c.decodeOutput(t, &response, "consumer", "list")
	consumers := map[string]consumerStatus{}
	for _, consumer := range response.Consumers {
		consumers[consumer.Name+":"+consumer.Instance] = consumer
	}
	return consumers
}

// startFollower returns a function that stops the follower and waits for it.
func (c *cluster) startFollower(options client.FollowOptions, handler func(context.Context, *client.Batch) error) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	store := c.newClient()
	var follower sync.WaitGroup
	follower.Go(func() { assert.ErrorIs(c.t, store.Follow(ctx, options, handler), context.Canceled) })
	stop = func() { cancel(); follower.Wait() }
	c.t.Cleanup(stop)
	return stop
}

func discardBatch(context.Context, *client.Batch) error { return nil }

func TestUnreadHTTPStreamHasUnknownLag(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	request, err := http.NewRequestWithContext(c.newContext(), http.MethodGet, "http://"+c.Nodes()[0].HTTPAddress+"/v1/follow?consumer_name=dock", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	c.waitUntil(func(collect *assert.CollectT) { assert.Contains(collect, c.listConsumers(collect), "dock:") })
	assert.True(t, c.listConsumers(t)["dock:"].IsLagUnknown)
	assert.Regexp(t, `(?m)^dock .* unknown +unknown +unknown `, c.requireExitCode(0, "consumer", "list"))
	assert.Equal(t, 1.0, c.sumMetric("rootdiff_cluster_unknown_lag_consumers"))
}

func TestUnconfirmedHTTPGroupLagsOnlyWithStoredCursors(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	for _, query := range []string{"group=own&member=a", "group=stored"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+c.Nodes()[0].HTTPAddress+"/v1/follow?"+query, nil)
		require.NoError(t, err)
		var reader sync.WaitGroup
		t.Cleanup(reader.Wait)
		reader.Go(func() {
			for t.Context().Err() == nil { // A stream with its own cursors ends when it gains shards.
				response, err := http.DefaultClient.Do(request)
				if err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					_ = response.Body.Close()
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	c.requireExitCode(0, "put", "a", "1")
	var consumers map[string]consumerStatus
	c.waitUntil(func(collect *assert.CollectT) {
		consumers = c.listConsumers(collect)
		assert.True(collect, consumers["own:group"].IsOnline)
		assert.Greater(collect, consumers["stored:group"].LagMs, int64(3000))
	})
	assert.True(t, consumers["own:group"].IsLagUnknown)
	assert.Zero(t, consumers["own:group"].LagMs)
}

func TestConsumersWithOneNameAreDistinctAndRemovable(t *testing.T) {
	c := startCluster(t, localcluster.Config{})
	stopFunctions := map[string]func(){}
	for instance, options := range map[string]client.FollowOptions{
		`["{oslo}/"]`:    {Prefixes: [][]byte{[]byte("{oslo}/")}},
		`["{bergen}/"]`:  {Prefixes: [][]byte{[]byte("{bergen}/")}},
		`0/2 ["a/"]`:     {Partition: client.Partition{Count: 2}, Prefixes: [][]byte{[]byte("a/")}},
		"shards [0 1 3]": {Shards: []uint32{0, 1, 3}},
		"shards [0 2 3]": {Shards: []uint32{0, 2, 3}},
	} {
		options.ConsumerName = "dock"
		stopFunctions[instance] = c.startFollower(options, discardBatch)
	}
	c.waitUntil(func(collect *assert.CollectT) {
		consumers := c.listConsumers(collect)
		for instance := range stopFunctions {
			assert.Equal(collect, consumerStatus{Name: "dock", Instance: instance, IsOnline: true}, consumers["dock:"+instance])
		}
	})
	c.requireExitCode(3, "consumer", "remove", "dock", "--offline")
	for _, stop := range stopFunctions {
		stop()
	}
	c.waitUntil(func(collect *assert.CollectT) {
		for instance, consumer := range c.listConsumers(collect) {
			assert.False(collect, consumer.IsOnline, instance)
		}
	})
	c.requireExitCode(0, "consumer", "remove", "dock", "--offline", "--instance", `["{oslo}/"]`)
	assert.Len(t, c.listConsumers(t), len(stopFunctions)-1)
	c.requireExitCode(0, "consumer", "remove", "dock")
	assert.Empty(t, c.listConsumers(t))
	assert.Zero(t, c.sumMetric("rootdiff_cluster_max_consumer_lag_seconds"))
}
