package main

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
)

func TestFenceRejectsAbandonedAttempts(t *testing.T) {
	t.Setenv(mainVariable, "1")
	settings := &config{clusterCount: 1, batchSize: 1, maxTotalMemory: 4 << 30}
	settings.WorkDirectory, settings.MaxNodeMemory = t.TempDir(), 1<<30
	started, err := settings.startStore(t.Context(), bench.ClusterSpec{NodeCount: 3, ShardCount: 1})
	require.NoError(t, err)
	defer started.Close()
	etcd := started.(*store).members[0].statusClient
	putValue := func(guard *fence, value string) int64 {
		revision, err := guard.commitOperations(etcd.Txn(t.Context()), []clientv3.Op{clientv3.OpPut("key", value)})
		require.NoError(t, err)
		return revision
	}

	guard := fence{key: "fence"}
	firstAttempt := guard
	canceledContext, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = guard.commitOperations(etcd.Txn(canceledContext), nil)
	require.Error(t, err)
	unacknowledgedRetry := guard
	require.Equal(t, putValue(&unacknowledgedRetry, "old"), putValue(&guard, "old"))
	putValue(&guard, "new")
	putValue(&firstAttempt, "old")

	response, err := etcd.Get(t.Context(), "key")
	require.NoError(t, err)
	require.Equal(t, "new", string(response.Kvs[0].Value))
}
