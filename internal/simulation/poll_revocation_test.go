//go:build simulation

package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestRevocationEndsAParkedMembership(t *testing.T) {
	RunTest(t, Options{}, func(t *testing.T) {
		cluster := startPollCluster(t, Config{})
		var secret string
		cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			response, err := admin.CreateToken(ctx, &rootdiffv1.CreateTokenRequest{Name: "billing", Rights: []string{"read"}})
			secret = response.GetSecret()
			time.Sleep(time.Second + time.Duration(response.GetRemainingWaitMs())*time.Millisecond)
			return err
		})
		revoked := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "billing", Member: "old", FencedSink: true})
		for shardCount := 0; shardCount < 4; {
			response, err := cluster.stores[0].Poll(metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+secret), revoked.buildRequest(time.Second))
			require.NoError(t, err)
			revoked.applyResponse(response)
			shardCount = len(response.Assignment.GetShards())
		}
		cluster.CallAdmin(func(ctx context.Context, admin rootdiffv1.AdminClient) error {
			_, err := admin.RevokeToken(ctx, &rootdiffv1.RevokeTokenRequest{Name: "billing"})
			return err
		})
		time.Sleep(2 * wire.GroupLeaseDuration)
		successor := cluster.newPoller(&rootdiffv1.FollowRequest{Group: "billing", Member: "new", FencedSink: true})
		successor.pollUntil(1, 100*time.Millisecond, func(response *rootdiffv1.PollResponse) bool { return len(response.Assignment.GetShards()) == 4 })
	})
}
