package server

import (
	"cmp"
	"context"
	"errors"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/operation"
	"github.com/fourwinds-freight/rootdiff/internal/replication/shard"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// operationsService implements rootdiff.v1.Operations. It validates and authorizes the requests, which a shard.Replica executes.
type operationsService struct {
	rootdiffv1.UnimplementedOperationsServer
	node *node
}

// operationCall is a request with its parsed form.
type operationCall struct {
	shard.OperationRequest
	message    *rootdiffv1.OperationRequest
	principal  auth.Principal
	shardCount uint32
	// recordBytes is the size of the keys and values of Records.
	recordBytes int
}

// serveCall returns every failure inside the response, which can name the leader and say whether the request may still apply.
// validate adds what is particular to a method.
func (s *operationsService) serveCall(ctx context.Context, message *rootdiffv1.OperationRequest, validate func(*operationCall) error,
	execute func(*shard.Replica, *shard.OperationRequest) (*rootdiffv1.OperationResponse, error)) (*rootdiffv1.OperationResponse, error) {
	topology := s.node.agent.GetTopology()
	if topology == nil {
		return &rootdiffv1.OperationResponse{Error: apierror.ToProto(errNotInitialized)}, nil
	}
	call := &operationCall{message: message, principal: auth.GetPrincipal(ctx), shardCount: topology.ShardCount}
	err := cmp.Or(s.node.withdrawal.getRefusal(), wire.ValidateShard(message.Shard, topology.ShardCount), call.parseMessage())
	if err == nil {
		err = validate(call)
	}
	if err == nil && call.RunID != 0 {
		err = s.node.checkQuorumSpace(message.Shard, message.MayBeApplied)
	}
	var replica *shard.Replica
	if err == nil {
		replica, err = s.node.getServingReplica(message.Shard)
	}
	var response *rootdiffv1.OperationResponse
	if err == nil {
		response, err = s.executeWithinRate(ctx, call, func() (*rootdiffv1.OperationResponse, error) { return execute(replica, &call.OperationRequest) })
	}
	if err != nil {
		response = &rootdiffv1.OperationResponse{Error: apierror.ToProto(err)}
	}
	return response, nil
}

func parseOperationID(name string, data []byte) (id operation.ID, err error) {
	if len(data) != 0 && len(data) != len(id) {
		return id, apierror.New(apierror.InvalidArgument, "%s has %d bytes, expected %d", name, len(data), len(id))
	}
	copy(id[:], data)
	return id, nil
}

func parseOptionalRoot(message *rootdiffv1.Root) (*wire.Root, error) {
	if message == nil {
		return nil, nil
	}
	root, err := wire.ParseRoot(message)
	return &root, err
}

func (c *operationCall) parseMessage() error {
	message, target := c.message, &c.Target
	c.IsUndo, c.MayBeApplied = message.Reverts != nil, message.MayBeApplied
	var errs [5]error
	c.ID, errs[0] = parseOperationID("operation_id", message.OperationId)
	target.ID, errs[1] = parseOperationID("reverts.operation_id", message.Reverts.GetOperationId())
	c.Start, errs[2] = parseOptionalRoot(message.Start)
	c.From, errs[3] = parseOptionalRoot(message.Reverts.GetFrom())
	c.To, errs[4] = parseOptionalRoot(message.Reverts.GetTo())
	isRange := target.ID == operation.ID{}
	switch err := cmp.Or(errs[:]...); {
	case err != nil:
		return err
	case c.From == nil && (!isRange || c.To != nil), c.From != nil && isRange && c.To == nil:
		return apierror.New(apierror.InvalidArgument, "reverts is incomplete: expected from, and to or operation_id")
	case !isRange && target.ID == c.ID:
		return apierror.New(apierror.InvalidArgument, "operation %s cannot revert itself", c.ID)
	case c.To == nil:
	case c.From.Compare(c.To.Position) > 0:
		return apierror.New(apierror.InvalidArgument, "shard %d: the later root at %s precedes the earlier one at %s", message.Shard, c.To.Position, c.From.Position)
	case isRange:
		target.From, target.To = c.From.Position, c.To.Position
	case c.To.Position == wire.Position{}:
		*target = operation.Target{}
	default:
		target.To = c.To.Position
	}
	return nil
}

// parseRun prepares a request that is proposed.
func (c *operationCall) parseRun(isStep bool) error {
	message := c.message
	if c.ID == (operation.ID{}) || message.RunId == 0 || isStep != (message.Sequence > 0) || message.DryRun {
		return apierror.New(apierror.InvalidArgument,
			"operation_id is %s, run_id %d, sequence %d and dry_run %t: expected both IDs, a sequence only for a step, and no dry run",
			c.ID, message.RunId, message.Sequence, message.DryRun)
	}
	c.RunID, c.Sequence, c.FenceIndex = message.RunId, message.Sequence, message.FenceIndex
	if c.ID.IsReserved() {
		return c.principal.CheckRight(auth.Admin)
	}
	return c.principal.CheckRight(auth.Write)
}

func (c *operationCall) parseRecords() error {
	if c.IsUndo {
		return apierror.New(apierror.InvalidArgument, "operation %s is an undo, which cannot write records", c.ID)
	}
	c.Records = c.message.Records
	reader := wire.NewChangeReader(c.Records)
	for change := (wire.Change{}); reader.Next(&change); {
		c.RecordCount++
		c.recordBytes += len(change.Key) + len(change.Value)
		err := cmp.Or(wire.ValidateRecord(change.Key, change.Value), wire.CheckSize("record count of a step", c.RecordCount, wire.MaxStepKeys),
			c.principal.CheckKey(auth.Write, change.Key))
		if err != nil {
			return err
		}
		if change.Kind == wire.ChangeDelete && len(change.Value) > 0 || change.Depth > 0 || change.IsExpired || len(change.OldValue) > 0 {
			return apierror.New(apierror.InvalidArgument, "key %q: expected a change without a depth or an old value, and a delete without a value", change.Key)
		}
		if actualShard := keyspace.LocateKey(change.Key, c.shardCount); actualShard != c.message.Shard {
			return apierror.New(apierror.InvalidArgument, "key %q belongs to shard %d, not %d", change.Key, actualShard, c.message.Shard)
		}
	}
	if c.RecordCount > 1 {
		return cmp.Or(reader.Err(), wire.CheckSize("size of a step's records in bytes", c.recordBytes, wire.MaxStepBytes))
	}
	return reader.Err()
}

func (c *operationCall) parseSelection(isUndo bool) error {
	message := c.message
	if c.IsUndo != isUndo || !isUndo && c.Start == nil {
		return apierror.New(apierror.InvalidArgument, "shard %d: expected reverts in a RevertStep, and start without reverts in a DeletePrefixStep", message.Shard)
	}
	if err := wire.ValidateSelection(message.Prefixes, message.AfterKey); err != nil {
		return err
	}
	c.Prefixes, c.AfterKey, c.IsDryRun = keyspace.NormalizePrefixes(message.Prefixes), message.AfterKey, message.DryRun
	c.MaxKeys = int(min(cmp.Or(message.MaxKeys, wire.MaxStepKeys), wire.MaxStepKeys))
	if err := c.principal.CheckFilter(auth.Read, c.Prefixes); err != nil || c.IsDryRun {
		return err
	}
	return c.parseRun(true)
}

func formatOutcome(outcome operation.Outcome, err error) (*rootdiffv1.OperationResponse, error) {
	response := &rootdiffv1.OperationResponse{FenceIndex: outcome.FenceIndex, IsFenced: outcome.IsFenced, IsRecorded: outcome.IsRecorded,
		ChangedCount: outcome.ChangedCount, SkippedCount: outcome.SkippedCount, ReplacedCount: outcome.ReplacedCount, LastKey: outcome.LastKey}
	if outcome.Refusal != nil {
		response.Error = apierror.ToProto(outcome.Refusal)
	}
	return response, err
}

func (s *operationsService) GetOperation(ctx context.Context, message *rootdiffv1.OperationRequest) (*rootdiffv1.OperationResponse, error) {
	validate := func(call *operationCall) error { return call.principal.CheckRight(auth.Read | auth.Write) }
	return s.serveCall(ctx, message, validate, func(replica *shard.Replica, request *shard.OperationRequest) (*rootdiffv1.OperationResponse, error) {
		status, err := replica.GetOperation(ctx, request)
		return &rootdiffv1.OperationResponse{FenceIndex: status.FenceIndex, IsRecorded: status.IsRecorded, ChangedCount: status.ChangedCount,
			RevertedCount: status.RevertedCount}, err
	})
}

func (s *operationsService) BeginOperation(ctx context.Context, message *rootdiffv1.OperationRequest) (*rootdiffv1.OperationResponse, error) {
	validate := func(call *operationCall) error {
		if call.IsUndo {
			return errors.Join(call.parseRun(false), call.principal.CheckRight(auth.Read))
		}
		return call.parseRun(false)
	}
	return s.serveCall(ctx, message, validate, func(replica *shard.Replica, request *shard.OperationRequest) (*rootdiffv1.OperationResponse, error) {
		return formatOutcome(replica.ProposeOperation(ctx, request))
	})
}

func (s *operationsService) WriteStep(ctx context.Context, message *rootdiffv1.OperationRequest) (*rootdiffv1.OperationResponse, error) {
	validate := func(call *operationCall) error { return cmp.Or(call.parseRun(true), call.parseRecords()) }
	return s.serveCall(ctx, message, validate, func(replica *shard.Replica, request *shard.OperationRequest) (*rootdiffv1.OperationResponse, error) {
		return formatOutcome(replica.ProposeOperation(ctx, request))
	})
}

func (s *operationsService) DeletePrefixStep(ctx context.Context, message *rootdiffv1.OperationRequest) (*rootdiffv1.OperationResponse, error) {
	return s.serveSelection(ctx, message, false)
}

func (s *operationsService) RevertStep(ctx context.Context, message *rootdiffv1.OperationRequest) (*rootdiffv1.OperationResponse, error) {
	return s.serveSelection(ctx, message, true)
}

func (s *operationsService) serveSelection(ctx context.Context, message *rootdiffv1.OperationRequest, isUndo bool) (*rootdiffv1.OperationResponse, error) {
	validate := func(call *operationCall) error { return call.parseSelection(isUndo) }
	return s.serveCall(ctx, message, validate, func(replica *shard.Replica, request *shard.OperationRequest) (*rootdiffv1.OperationResponse, error) {
		outcome, keys, err := replica.SelectionStep(ctx, request)
		response, err := formatOutcome(outcome, err)
		response.Keys = keys
		return response, err
	})
}
