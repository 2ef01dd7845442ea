package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestMemberThatStartsAfterARestoreClearsTheRemovedShards(t *testing.T) {
	r := startAddressReuse(t, 2)
	options := client.FollowOptions{Group: "dock", StoreCursors: true, AllowResnapshot: true}
	var snapshotCounts [2]atomic.Int64
	countSnapshot := func(_ context.Context, batch *client.Batch) error {
		if batch.SnapshotBegin {
			snapshotCounts[batch.Shard].Add(1)
		}
		return nil
	}
	stop := startFollow(t, r.newClient(2), options, countSnapshot)
	waitUntil(t, func() bool { return snapshotCounts[0].Load() == 1 && snapshotCounts[1].Load() == 1 })
	stop()
	r.switchClusters()
	startFollow(t, r.newClient(2), options, countSnapshot)
	waitUntil(t, func() bool { return snapshotCounts[0].Load() == 2 })
	var violation error
	if snapshotCounts[1].Load() == 1 {
		violation = errors.New("the copy keeps the keys of shard 1")
	}
	knownbug.ExpectFailure(t, "cons-7", violation)
}
