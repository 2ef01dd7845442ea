package rootdiffdriver

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

const adminTimeout = 10 * time.Second

// callAdmin calls action with a client of the first endpoint.
func (s *store) callAdmin(ctx context.Context, action func(context.Context, rootdiffv1.AdminClient) error) error {
	config, options := s.clientConfig, rpc.NewDialOptions()
	if config.TLS != nil {
		options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(config.TLS)))
	}
	if config.Token != "" {
		if err := rpc.ValidateTokenAddress(config.Endpoints[0], config.TLS != nil); err != nil {
			return err
		}
		options = append(options, grpc.WithPerRPCCredentials(rpc.NewTokenCredentials(config.Token)))
	}
	connection, err := grpc.NewClient("passthrough:///"+config.Endpoints[0], options...)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	return action(ctx, rootdiffv1.NewAdminClient(connection))
}

func (s *store) SetRetention(ctx context.Context, retention time.Duration) error {
	return s.callAdmin(ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		_, err := admin.SetConfig(ctx, &rootdiffv1.SetConfigRequest{RetentionMs: uint64(retention.Milliseconds())})
		return err
	})
}

func (s *store) CountIncompleteShards(ctx context.Context) (count int, err error) {
	count = s.info.ShardCount
	err = s.callAdmin(ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) error {
		status, err := admin.Status(ctx, &rootdiffv1.StatusRequest{AllShards: true})
		for _, shard := range status.GetShards() {
			if len(shard.CaughtUpNodeIds) >= s.info.ReplicaCount {
				count--
			}
		}
		return err
	})
	return count, err
}
