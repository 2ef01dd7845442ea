package placement

import (
	"context"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

func TestEveryAdminMethodNeedsAdminRight(t *testing.T) {
	ctx := auth.WithPrincipal(context.Background(), auth.Principal{Name: "scanner", Rights: auth.Read | auth.Write})
	for _, description := range rootdiffv1.Admin_ServiceDesc.Methods {
		method := reflect.ValueOf(adminService{}).MethodByName(description.MethodName)
		results := method.Call([]reflect.Value{reflect.ValueOf(ctx), reflect.New(method.Type().In(1).Elem())})
		require.ErrorIs(t, results[1].Interface().(error), apierror.PermissionDenied, description.MethodName)
	}
}

func TestTokensReachEveryNode(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 4, newSmallConfig())
		ctx, admin := c.newContext(testTimeout), c.getFollower().getAdmin()
		request := &rootdiffv1.CreateTokenRequest{Name: "billing", Rights: []string{"write", "read"}, Prefixes: [][]byte{[]byte("parcel/1"), []byte("parcel/")}}
		created, err := admin.CreateToken(ctx, request)
		require.NoError(t, err)
		for _, node := range c.nodes {
			principal, found := node.agent.LookupToken(created.Secret)
			require.True(t, found)
			require.Equal(t, auth.Principal{Name: "billing", Rights: auth.Read | auth.Write, Prefixes: [][]byte{[]byte("parcel/")}, Revocation: new(auth.Revocation)}, principal)
			_, found = node.agent.LookupToken(created.Secret + "x")
			require.False(t, found)
			state, err := proto.Marshal(node.agent.getState())
			require.NoError(t, err)
			require.NotContains(t, string(state), created.Secret)
		}
		_, err = admin.CreateToken(ctx, request)
		require.ErrorIs(t, err, apierror.ConditionFailed)
		for _, invalid := range []*rootdiffv1.CreateTokenRequest{
			{Name: "a", Rights: []string{"peer"}}, {Name: "a"}, {Name: "a b", Rights: []string{"read"}},
			{Name: "a", Rights: []string{"read"}, Prefixes: [][]byte{{}}}, {Name: "a", Rights: []string{"admin"}, Prefixes: [][]byte{{1}}},
		} {
			_, err = admin.CreateToken(ctx, invalid)
			require.ErrorIs(t, err, apierror.InvalidArgument, "%v", invalid)
		}
		listed, err := admin.ListTokens(ctx, &rootdiffv1.ListTokensRequest{})
		require.NoError(t, err)
		require.Len(t, listed.Tokens, 1)

		_, err = admin.RevokeToken(ctx, &rootdiffv1.RevokeTokenRequest{Name: "billing"})
		require.NoError(t, err)
		for _, node := range c.nodes {
			_, found := node.agent.LookupToken(created.Secret)
			require.False(t, found)
		}
		_, err = admin.RevokeToken(ctx, &rootdiffv1.RevokeTokenRequest{Name: "billing"})
		require.ErrorIs(t, err, apierror.NotFound)
	})
}

func TestNodeRestartsAndReportsWithoutMetadataGroup(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 4, newSmallConfig())
		ctx, admin := c.newContext(testTimeout), c.getFollower().getAdmin()
		token, err := admin.CreateToken(ctx, &rootdiffv1.CreateTokenRequest{Name: "dock", Rights: []string{"read"}})
		require.NoError(t, err)
		_, err = admin.SetConfig(ctx, &rootdiffv1.SetConfigRequest{RetentionMs: 7_200_000})
		require.NoError(t, err)
		voters := c.waitUntilSettled().Metadata.NodeIds
		var outsider *testNode
		for _, node := range c.nodes {
			if !slices.Contains(voters, node.getID()) {
				outsider = node
			} else if node.getID() != voters[2] {
				node.stop()
			}
		}
		// The copy is taken before the stop, so it holds only what was saved when the changes arrived.
		membership, err := directory{outsider.copyDisk(), "/placement"}.readMembership()
		require.NoError(t, err)
		require.Len(t, membership.State.Tokens.Records, 1)
		outsider.stop()
		outsider.start().waitUntilRunning()
		require.EqualValues(t, 7_200_000, outsider.agent.GetTopology().RetentionMs)
		_, found := outsider.agent.LookupToken(token.Secret)
		require.True(t, found)

		time.Sleep(10 * time.Second)
		admin = outsider.getAdmin()
		status, err := admin.Status(ctx, &rootdiffv1.StatusRequest{})
		require.NoError(t, err)
		require.False(t, status.IsHealthy)
		require.Contains(t, status.Problems[0], "the metadata group has no leader")
		require.Subset(t, status.Metadata.Problems, []string{"no leader"})
		require.NotZero(t, status.LeaderlessShardCount)
		require.True(t, status.Nodes[voters[2]-1].IsLive)
		require.False(t, status.Nodes[voters[0]-1].IsLive)

		_, err = admin.ConfirmDisk(ctx, &rootdiffv1.ConfirmDiskRequest{NodeId: voters[2]})
		require.NoError(t, err)
		_, err = admin.ConfirmDisk(ctx, &rootdiffv1.ConfirmDiskRequest{NodeId: voters[0]})
		require.ErrorIs(t, err, apierror.Unavailable)
		_, err = admin.SetConfig(ctx, &rootdiffv1.SetConfigRequest{RetentionMs: 60_000})
		require.ErrorContains(t, err, "no reachable leader")
	})
}

func TestRequestWaitsOutMetadataElection(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		follower := c.getFollower()
		c.getMetadataLeader().stop()
		time.Sleep(time.Millisecond) // The follower sees its connection close.
		config, err := follower.getAdmin().SetConfig(c.newContext(testTimeout), &rootdiffv1.SetConfigRequest{RepairGraceMs: 5000})
		require.NoError(t, err)
		require.EqualValues(t, 5000, config.RepairGraceMs)
		require.EqualValues(t, DefaultRetention.Milliseconds(), config.RetentionMs)
	})
}

func TestForwardedChangeWithLostResponseHasUnknownOutcome(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		ctx, leader, admin := c.newContext(testTimeout), c.getMetadataLeader(), c.getFollower().getAdmin()
		// The leader delays its response until this member, which never sends a heartbeat, has the change.
		require.NoError(t, leader.agent.leader.Load().mutate(ctx, func(d *draft) error {
			d.Nodes = append(d.Nodes, &peerpb.NodeRecord{Node: &rootdiffv1.Node{Id: 4, GrpcAddress: "node3"}})
			d.editNode(4).State = nodeActive
			return nil
		}))
		time.AfterFunc(distributionTimeout/2, leader.stop)
		_, err := admin.CreateToken(ctx, &rootdiffv1.CreateTokenRequest{Name: "billing", Rights: []string{"read"}})
		require.ErrorIs(t, err, apierror.OutcomeUnknown)

		time.Sleep(livenessTimeout)
		listed, err := admin.ListTokens(ctx, &rootdiffv1.ListTokensRequest{})
		require.NoError(t, err)
		require.Len(t, listed.Tokens, 1)
	})
}

func TestSafeToStop(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, newSmallConfig())
		admin, stopped := c.nodes[0].getAdmin(), c.nodes[2]
		isSafe := func(ids ...uint32) bool {
			response, err := admin.SafeToStop(c.newContext(testTimeout), &rootdiffv1.SafeToStopRequest{NodeIds: ids})
			require.NoError(t, err)
			require.Equal(t, response.IsSafe, len(response.Reasons) == 0)
			return response.IsSafe
		}
		require.True(t, isSafe(1))
		require.False(t, isSafe(1, 2))
		stopped.stop()
		require.False(t, isSafe(1))
		c.waitUntil("the stopped node is safe to stop", func() bool { return isSafe(stopped.getID()) })
		stopped.start()
		c.waitUntil("node 1 is safe to stop", func() bool { return isSafe(1) })
	})
}

func TestOfflineConsumerCountsDownAcrossFailover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		config := newSmallConfig()
		config.RetentionMs = 100_000
		c := startCluster(t, 3, config)
		leader, follower := c.getMetadataLeader(), c.getFollower()
		listConsumers := func() []*rootdiffv1.ConsumerStatus {
			response, err := follower.getAdmin().ListConsumers(c.newContext(testTimeout), &rootdiffv1.ListConsumersRequest{})
			require.NoError(t, err)
			return response.Consumers
		}
		require.ErrorIs(t, follower.reportConsumer(&rootdiffv1.ConsumerReport{}), apierror.InvalidArgument)
		require.NoError(t, follower.reportConsumer(&rootdiffv1.ConsumerReport{Name: "billing", ShardCount: 12, LagMs: 5000}))
		time.Sleep(5 * time.Second)
		consumer := listConsumers()[0]
		require.True(t, consumer.IsOnline)
		require.EqualValues(t, 95_000, consumer.ExpiresInMs)

		leader.stop()
		time.Sleep(35 * time.Second)
		consumer = listConsumers()[0]
		require.False(t, consumer.IsOnline)
		require.InDelta(t, 45_000, consumer.LagMs, 100)
		require.InDelta(t, 55_000, consumer.ExpiresInMs, 100)
		stats := c.getMetadataLeader().agent.Stats()
		require.Equal(t, 1, stats.OfflineConsumerCount)
		require.Equal(t, 2, stats.LiveNodeCount)
	})
}

// A leader without a quorum may have been replaced, and its state may lack a later drain or token.
func TestLeaderWithoutQuorumAnswersNoRequestFromItsOwnState(t *testing.T) {
	for name, sendRequest := range map[string]func(context.Context, adminService) error{
		"cancel_drain": func(ctx context.Context, admin adminService) error {
			_, err := admin.Drain(ctx, &rootdiffv1.DrainRequest{NodeId: 2, Cancel: true})
			return err
		},
		"list_tokens": func(ctx context.Context, admin adminService) error {
			_, err := admin.ListTokens(ctx, &rootdiffv1.ListTokensRequest{})
			return err
		},
		"revoke_unknown_token": func(ctx context.Context, admin adminService) error {
			_, err := admin.RevokeToken(ctx, &rootdiffv1.RevokeTokenRequest{Name: "unknown"})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 3, newSmallConfig())
				leader := c.getMetadataLeader()
				for _, node := range c.nodes {
					if node != leader {
						node.stop()
					}
				}
				require.NotNil(t, leader.agent.leader.Load())
				expected := apierror.OutcomeUnknown
				if name == "list_tokens" {
					expected = apierror.Unavailable
				}
				require.ErrorIs(t, sendRequest(c.newContext(testTimeout), leader.getAdmin()), expected)
			})
		})
	}
}
