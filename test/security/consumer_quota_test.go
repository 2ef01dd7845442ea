package security

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func callConcurrently(t *testing.T, callCount int, call func(name string) error) {
	var calls errgroup.Group
	calls.SetLimit(250)
	for index := range callCount {
		calls.Go(func() error { return call(fmt.Sprint("display-", index)) })
	}
	require.NoError(t, calls.Wait())
}

func TestStreamsCountTowardsTheQuotaOfTheirToken(t *testing.T) {
	t.Parallel()
	const maxGroupCount, maxConsumerCount = 5000, 10_000
	c := startCluster(t)
	target, sender := c.nodes[0], credential{c.anonymous.files, c.runAsAdmin(t, "token", "create", "dock", "--consumer", "display-*")}
	target.waitForPath(t, sender, "/metrics")
	connection, adminConnection := target.dial(t, sender), target.dial(t, c.admin)
	// follow returns after the first message of a stream, which stays open.
	follow := func(store v1.StoreClient, request *v1.FollowRequest) error {
		stream, err := store.Follow(newContext(t), request)
		require.NoError(t, err)
		for {
			response, err := stream.Recv()
			if err != nil || len(response.Batches) > 0 {
				return err
			}
		}
	}
	ctx := newContext(t)
	callConcurrently(t, maxGroupCount, func(name string) error {
		for {
			_, err := v1.NewGroupsClient(connection).RenewMembership(ctx, &v1.GroupHeartbeat{Group: name, Member: "1"})
			if getCode(err) != apierror.Unavailable || ctx.Err() != nil {
				return err
			}
		}
	})
	assert.Equal(t, apierror.TooLarge, getCode(follow(v1.NewStoreClient(connection), &v1.FollowRequest{Group: "display-excess"})))
	require.NoError(t, follow(v1.NewStoreClient(adminConnection), &v1.FollowRequest{Group: "billing"}))

	callConcurrently(t, maxConsumerCount, func(name string) error {
		_, err := v1.NewReplicaClient(connection).ReportConsumer(newContext(t), &v1.ConsumerReport{Name: name})
		return err
	})
	waitUntil(t, func(collect *assert.CollectT) {
		response, err := v1.NewAdminClient(adminConnection).ListConsumers(newContext(t), &v1.ListConsumersRequest{})
		assert.NoError(collect, err)
		assert.Equal(collect, maxConsumerCount, len(slices.DeleteFunc(response.GetConsumers(), (*v1.ConsumerStatus).GetIsGroup)))
	})
	require.NoError(t, follow(v1.NewStoreClient(connection), &v1.FollowRequest{ConsumerName: "display-excess"}))
	waitUntil(t, func(collect *assert.CollectT) {
		assert.True(collect, slices.ContainsFunc(c.nodes, func(n *node) bool { return strings.Contains(n.ReadLogTail(), "new consumers are not listed") }))
	})
}
