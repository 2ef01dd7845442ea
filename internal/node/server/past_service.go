package server

import (
	"cmp"
	"context"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

func isKeyQuery(query *rootdiffv1.PastQuery) bool {
	return query.GetKind() == rootdiffv1.PastQuery_KIND_VALUE || query.GetKind() == rootdiffv1.PastQuery_KIND_VERSIONS
}

func (c *operationCall) validateQuery() error {
	query := c.message.Query
	switch kind := query.GetKind(); {
	case kind < rootdiffv1.PastQuery_KIND_CLOCK || kind > rootdiffv1.PastQuery_KIND_VERSIONS:
		return apierror.New(apierror.InvalidArgument, "query.kind is %s, expected CLOCK, ROOT, VALUE or VERSIONS", kind)
	case query.UnixSeconds == nil && (kind == rootdiffv1.PastQuery_KIND_ROOT || kind == rootdiffv1.PastQuery_KIND_VALUE):
		return apierror.New(apierror.InvalidArgument, "query.kind is %s, which needs unix_seconds", kind)
	case !isKeyQuery(query):
		return c.principal.CheckRight(auth.Read)
	}
	if err := cmp.Or(wire.ValidateKey(query.Key), c.principal.CheckKey(auth.Read, query.Key)); err != nil {
		return err
	}
	if actualShard := keyspace.LocateKey(query.Key, c.shardCount); actualShard != c.message.Shard {
		return apierror.New(apierror.InvalidArgument, "key %q belongs to shard %d, not %d", query.Key, actualShard, c.message.Shard)
	}
	return nil
}

func (s *operationsService) ReadPast(ctx context.Context, message *rootdiffv1.OperationRequest) (*rootdiffv1.OperationResponse, error) {
	return s.serveCall(ctx, message, (*operationCall).validateQuery, func(replica *shard.Replica, _ *shard.OperationRequest) (*rootdiffv1.OperationResponse, error) {
		result, err := answerQuery(ctx, replica, message.Query)
		return &rootdiffv1.OperationResponse{Past: result}, err
	})
}

// readPastInBatch refuses the queries whose results can be large.
func (s *operationsService) readPastInBatch(ctx context.Context, message *rootdiffv1.OperationRequest) (*rootdiffv1.OperationResponse, error) {
	if isKeyQuery(message.Query) {
		refusal := apierror.New(apierror.InvalidArgument, "query.kind is %s, expected CLOCK or ROOT in a batch", message.Query.Kind)
		return &rootdiffv1.OperationResponse{Error: apierror.ToProto(refusal)}, nil
	}
	return s.ReadPast(ctx, message)
}

func answerQuery(ctx context.Context, replica *shard.Replica, query *rootdiffv1.PastQuery) (*rootdiffv1.PastResult, error) {
	if query.Kind == rootdiffv1.PastQuery_KIND_CLOCK {
		present, err := replica.GetTime()
		return &rootdiffv1.PastResult{ClockUnixMs: present.UnixMilli()}, err
	}
	root, err := parseOptionalRoot(query.After)
	if err == nil && query.UnixSeconds != nil && (root == nil || query.Kind != rootdiffv1.PastQuery_KIND_VERSIONS) {
		root = new(wire.Root)
		*root, err = replica.ResolveTime(ctx, *query.UnixSeconds)
	}
	if err != nil {
		return nil, err
	}
	if query.Kind == rootdiffv1.PastQuery_KIND_VERSIONS {
		return listVersions(ctx, replica, query.Key, root)
	}
	result := &rootdiffv1.PastResult{Root: root.ToProto(), Leader: replica.GetStatus().Leader}
	if query.Kind == rootdiffv1.PastQuery_KIND_ROOT {
		return result, nil
	}
	value, found, err := replica.GetAt(ctx, query.Key, *root)
	if found {
		result.Value = append([]byte{}, value...) // nil means absent.
	}
	return result, err
}

func listVersions(ctx context.Context, replica *shard.Replica, key []byte, after *wire.Root) (*rootdiffv1.PastResult, error) {
	versions, next, err := replica.ListVersions(ctx, key, after)
	result := &rootdiffv1.PastResult{}
	if next != nil {
		result.Root = next.ToProto()
	}
	for _, version := range versions {
		result.Versions = append(result.Versions, &rootdiffv1.PastVersion{
			Kind: uint32(version.Kind), Value: version.Value, Depth: uint32(version.Depth), Expired: version.IsExpired,
			Epoch: version.Root.Epoch, Generation: version.Root.Generation, UnixMs: int64(version.TimeMs), IsBulk: version.IsBulk,
		})
	}
	return result, err
}
