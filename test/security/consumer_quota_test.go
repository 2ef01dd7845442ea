package security

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// registerUntilListed calls register for each of nameCount names until the cluster lists it. A new metadata leader knows only
// what its predecessor has saved, and relies on the consumers' next messages for the rest.
func registerUntilListed(t *testing.T, admin v1.AdminClient, nameCount int, isGroup bool, register func(ctx context.Context, name string) error) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*waitTimeout)
	defer cancel()
	for wait.Sleep(ctx, 500*time.Millisecond) {
		response, err := admin.ListConsumers(ctx, &v1.ListConsumersRequest{})
		if getCode(err) == apierror.Unavailable {
			continue
		}
		require.NoError(t, err)
		isListed := map[string]bool{}
		for _, consumer := range response.Consumers {
			if consumer.IsGroup == isGroup {
				isListed[consumer.Name] = true
			}
		}
		if len(isListed) == nameCount {
			return
		}
		var calls errgroup.Group
		calls.SetLimit(250)
		for index := range nameCount {
			name := fmt.Sprint("display-", index)
			if isListed[name] {
				continue
			}
			calls.Go(func() error {
				err := register(ctx, name)
				if getCode(err) == apierror.Unavailable {
					return nil
				}
				return err
			})
		}
		require.NoError(t, calls.Wait())
	}
	t.Fatalf("expected %d listed names within %s", nameCount, 3*waitTimeout)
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
	admin := v1.NewAdminClient(adminConnection)
	registerUntilListed(t, admin, maxGroupCount, true, func(ctx context.Context, name string) error {
		_, err := v1.NewGroupsClient(connection).RenewMembership(ctx, &v1.GroupHeartbeat{Group: name, Member: "1"})
		return err
	})
	assert.Equal(t, apierror.TooLarge, getCode(follow(v1.NewStoreClient(connection), &v1.FollowRequest{Group: "display-excess"})))
	require.NoError(t, follow(v1.NewStoreClient(adminConnection), &v1.FollowRequest{Group: "billing"}))

	registerUntilListed(t, admin, maxConsumerCount, false, func(ctx context.Context, name string) error {
		_, err := v1.NewReplicaClient(connection).ReportConsumer(ctx, &v1.ConsumerReport{Name: name})
		return err
	})
	require.NoError(t, follow(v1.NewStoreClient(connection), &v1.FollowRequest{ConsumerName: "display-excess"}))
	waitUntil(t, func(collect *assert.CollectT) {
		assert.True(collect, slices.ContainsFunc(c.nodes, func(n *node) bool { return strings.Contains(n.ReadLogTail(), "new consumers are not listed") }))
	})
}
