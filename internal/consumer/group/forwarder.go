package group

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const (
	// batchWindow is how long a node collects the requests of group members into one call to the coordinator.
	batchWindow = 20 * time.Millisecond
	// maxSharedPrefixBytes is the filter size up to which a request shares its call. The coordinator's time grows with the filter.
	maxSharedPrefixBytes = 16 << 10
)

// Node is what a Forwarder needs of its node.
type Node interface {
	// GetTopology returns nil until the shards are placed.
	GetTopology() *rootdiffv1.Topology
	// CallCoordinator makes one attempt to reach Service.CoordinateGroups, and returns at once after the node has stopped.
	CallCoordinator(request *peerpb.GroupHeartbeats) (*peerpb.GroupAssignments, error)
}

// Forwarder serves the members of groups on any node. It is safe for concurrent use.
type Forwarder struct {
	node Node

	mutex sync.Mutex // Guards batch and its request.
	batch *requestBatch
}

// requestBatch is immutable once it has left its Forwarder. response and err are set when done closes.
type requestBatch struct {
	request   peerpb.GroupHeartbeats
	byteCount int
	done      chan struct{}
	response  *peerpb.GroupAssignments
	err       error
}

// NewForwarder returns the Forwarder of node.
func NewForwarder(node Node) *Forwarder { return &Forwarder{node: node} }

// ConfirmCursors implements the method of the Groups service.
func (f *Forwarder) ConfirmCursors(ctx context.Context, request *rootdiffv1.ConfirmCursorsRequest) (*rootdiffv1.ConfirmCursorsResponse, error) {
	_, err := f.RenewMembership(ctx, &rootdiffv1.GroupHeartbeat{
		Group: request.Group, Prefixes: request.Prefixes, Member: request.Member, RunId: request.RunId, Cursors: request.Cursors, IsLeaving: request.IsLeaving,
		IsConfirmation: true,
	})
	return &rootdiffv1.ConfirmCursorsResponse{}, err
}

// RenewMembership implements the method of the Groups service.
func (f *Forwarder) RenewMembership(ctx context.Context, heartbeat *rootdiffv1.GroupHeartbeat) (*rootdiffv1.GroupAssignment, error) {
	topology := f.node.GetTopology()
	if topology == nil {
		return nil, apierror.New(apierror.Unavailable, "this node has no shard map yet")
	}
	// This check is first because any later refusal would stop a member of another cluster.
	if err := auth.GetPrincipal(ctx).CheckGroup(heartbeat.Group, heartbeat.Prefixes); err != nil {
		return nil, err
	}
	heartbeat, err := ValidateHeartbeat(heartbeat, topology)
	if err != nil {
		return nil, err
	}
	heartbeat.Credential = auth.GetQuotaName(ctx)
	batch, index := f.enqueueHeartbeat(heartbeat, topology.ClusterId)
	select {
	case <-batch.done:
	case <-ctx.Done():
		return nil, apierror.Convert(ctx.Err())
	}
	if batch.err != nil {
		return nil, apierror.New(apierror.Unavailable, "the metadata leader, which coordinates the groups, did not answer: %v", batch.err)
	}
	result := batch.response.Results[index]
	if result.Error != nil {
		return nil, apierror.New(apierror.Code(result.Error.Code), "%s", result.Error.Message)
	}
	return result.Assignment, nil
}

func (f *Forwarder) enqueueHeartbeat(heartbeat *rootdiffv1.GroupHeartbeat, clusterID []byte) (batch *requestBatch, index int) {
	byteCount := proto.Size(heartbeat)
	isShared := keyspace.SumPrefixBytes(heartbeat.Prefixes) <= maxSharedPrefixBytes
	f.mutex.Lock()
	defer f.mutex.Unlock()
	batch = f.batch
	if batch == nil || !isShared || batch.byteCount+byteCount > rpc.MaxMessageBytes/2 {
		batch = &requestBatch{request: peerpb.GroupHeartbeats{ClusterId: clusterID}, done: make(chan struct{})}
		if isShared {
			f.batch = batch
		}
		time.AfterFunc(batchWindow, func() { f.sendBatch(batch) })
	}
	batch.byteCount += byteCount
	batch.request.Heartbeats = append(batch.request.Heartbeats, heartbeat)
	return batch, len(batch.request.Heartbeats) - 1
}

func (f *Forwarder) sendBatch(batch *requestBatch) {
	defer close(batch.done)
	f.mutex.Lock()
	if f.batch == batch {
		f.batch = nil
	}
	f.mutex.Unlock()
	batch.response, batch.err = f.node.CallCoordinator(&batch.request)
	if batch.err == nil && len(batch.response.Results) != len(batch.request.Heartbeats) {
		batch.err = errors.New("its response lacks results")
	}
}
