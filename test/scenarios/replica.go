package scenarios

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// AddClusterID returns a context for the streams of the Replica service.
func (c *Cluster) AddClusterID(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, wire.ClusterIDHeader, c.clusterID)
}

// CallReplica sends one request to one node, with no retry elsewhere.
func (c *Cluster) CallReplica(index int, requests *rootdiffv1.Requests) (*rootdiffv1.Responses, error) {
	ctx, cancel := context.WithTimeout(c.AddClusterID(c.t.Context()), Timeout)
	defer cancel()
	stream, err := rootdiffv1.NewReplicaClient(c.GetConnection(index)).Exchange(ctx)
	if err != nil {
		return nil, apierror.Convert(err)
	}
	_ = stream.Send(requests) // Recv returns the stream's error.
	for {
		responses, err := stream.Recv()
		if err != nil {
			return nil, apierror.Convert(err)
		} else if responses.SizeVT() > 0 {
			return responses, nil
		}
	}
}

// SendShardWrite sends write to one node without checking it. It returns the refusal, if any, as an error.
func (c *Cluster) SendShardWrite(index int, write *wire.ShardWrite) (wire.Position, error) {
	responses, err := c.CallReplica(index, &rootdiffv1.Requests{Writes: wire.AppendShardWrite(nil, write)})
	if err != nil {
		return wire.Position{}, err
	}
	answers, err := wire.DecodeWriteAnswers(nil, responses.Writes)
	if err != nil {
		return wire.Position{}, err
	} else if answers[0].Error != nil {
		return wire.Position{}, apierror.FromProto(answers[0].Error)
	}
	return answers[0].Position, nil
}

// ReadReplicaRoot asks one replica for its current root.
func (c *Cluster) ReadReplicaRoot(index int, shard uint32) (wire.Root, error) {
	responses, err := c.CallReplica(index, &rootdiffv1.Requests{Roots: []*rootdiffv1.RootRead{{Id: 1, Shard: shard}}})
	if err != nil {
		return wire.Root{}, err
	} else if refusal := responses.Roots[0].Error; refusal != nil {
		return wire.Root{}, apierror.FromProto(refusal)
	}
	return wire.ParseRoot(responses.Roots[0].Root)
}

// DiffOnReplica applies one replica's diff to contents. A nil from means a snapshot, and a nil to
// the current root. It fails the test unless a complete diff leads to its target.
func (c *Cluster) DiffOnReplica(index int, shard uint32, from, to *wire.Root, contents Contents) error {
	c.t.Helper()
	request := &rootdiffv1.PageRead{Id: 1, Shard: shard}
	if from != nil {
		request.From = from.ToProto()
	}
	if to != nil {
		request.To = to.ToProto()
	}
	for {
		responses, err := c.CallReplica(index, &rootdiffv1.Requests{Pages: []*rootdiffv1.PageRead{request}})
		if err != nil {
			return err
		}
		page := responses.Pages[0]
		if page.Error != nil {
			return apierror.FromProto(page.Error)
		}
		reader := wire.NewChangeReader(page.Changes)
		for changes := make([]wire.Change, 1); reader.Next(&changes[0]); {
			require.NoError(c.t, contents.ApplyChanges(changes), "node index %d, shard %d", index, shard)
		}
		require.NoError(c.t, reader.Err())
		request.AfterKey = page.LastKey
		if request.To == nil {
			request.To = page.To
		}
		if page.Done {
			target, err := wire.ParseRoot(request.To)
			require.NoError(c.t, err)
			require.Equal(c.t, target.Hash.String(), contents.ComputeRoot().String(), "node index %d, shard %d, from %v", index, shard, from)
			return nil
		}
	}
}

// WaitForDiff repeats DiffOnReplica while the replica is unavailable, and returns the new contents.
func (c *Cluster) WaitForDiff(index int, shard uint32, from, to *wire.Root, before Contents) (after Contents) {
	c.t.Helper()
	WaitUntil(c.t, Timeout, func() error {
		after = Contents{}
		maps.Copy(after, before)
		err := c.DiffOnReplica(index, shard, from, to, after)
		if err != nil && !errors.Is(err, apierror.Unavailable) && !errors.Is(err, apierror.NotLeader) {
			c.t.Fatalf("diff of shard %d from %v to %v on node index %d: %v", shard, from, to, index, err)
		}
		return err
	})
	return after
}

// VerifyReplicas requires that each of the nodes (default: all) serves exactly the model, with equal
// roots at equal positions. No write may be in flight.
func (c *Cluster) VerifyReplicas(indexes ...int) {
	c.t.Helper()
	if len(indexes) == 0 {
		indexes = c.ListOtherNodes(-1)
	}
	current := c.ListRoots()
	for shard, expected := range c.Model.ComputeRoots() {
		require.Equal(c.t, expected.String(), current[shard].Root.String(), "shard %d differs from the acknowledged writes", shard)
		for _, index := range indexes {
			var root wire.Root
			WaitUntil(c.t, Timeout, func() (err error) {
				root, err = c.ReadReplicaRoot(index, uint32(shard))
				if err != nil {
					return fmt.Errorf("node index %d: %w", index, err)
				}
				return nil
			})
			require.Equal(c.t, wire.Root{Position: current[shard].Position, Hash: expected}.String(), root.String(), "node index %d, shard %d", index, shard)
			c.WaitForDiff(index, uint32(shard), nil, &root, nil)
		}
	}
}

// VerifyHistory requires that the node diffs each of roots against the next, exactly.
func (c *Cluster) VerifyHistory(index int, shard uint32, roots []wire.Root) {
	c.t.Helper()
	require.NotEmpty(c.t, roots)
	var from *wire.Root
	var contents Contents
	for rootIndex := range roots {
		contents = c.WaitForDiff(index, shard, from, &roots[rootIndex], contents)
		from = &roots[rootIndex]
	}
}
