package historysync

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// answerTimeout is the silence after which a peer counts as unreachable.
const answerTimeout = 30 * time.Second

// diskPollInterval separates the checks of an open stream for a full disk.
const diskPollInterval = time.Second

// isCompressed reports whether the data of the answers travels compressed. Files are compressed already.
func isCompressed(query *peerpb.HistoryQuery) bool {
	return query.Kind != peerpb.HistoryQuery_KIND_FILE_CONTENTS
}

// remoteCost is added to the seconds per byte of a peer in another site, so that it is asked last.
const remoteCost = 1

func isRemote(source Source) bool {
	peer, isPeer := source.(*remoteSource)
	return isPeer && peer.isRemote
}

var errDiskLow = errors.New("the disk is low, so this node keeps no files for a reader in another site")

// Serve implements the History service. The store stays frozen until the stream ends, and deletes no file meanwhile. A reader in
// another site may be very slow, so its stream ends once isDiskLow.
func Serve(stream peerpb.History_ReadServer, openSource func(firstQuery *peerpb.HistoryQuery) (*LocalSource, error), isDiskLow func() bool) error {
	query, err := stream.Recv()
	if err != nil {
		return err
	}
	if !query.IsRemote {
		return answerQueries(stream, query, openSource)
	}
	// Only the return of the handler interrupts a Send or Recv.
	result := make(chan error, 1)
	go func() { result <- answerQueries(stream, query, openSource) }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(diskPollInterval):
			if isDiskLow() {
				return errDiskLow
			}
		}
	}
}

func answerQueries(stream peerpb.History_ReadServer, query *peerpb.HistoryQuery, openSource func(*peerpb.HistoryQuery) (*LocalSource, error)) error {
	source, err := openSource(query)
	if err != nil {
		return err
	}
	defer source.Close()
	for err == nil {
		err = sendAnswers(stream, source, query)
		if err == nil {
			query, err = stream.Recv()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// sendAnswers compresses each answer while source reads the next.
func sendAnswers(stream peerpb.History_ReadServer, source Source, query *peerpb.HistoryQuery) error {
	if !isCompressed(query) {
		return source.Query(stream.Context(), query, stream.Send)
	}
	return runPipeline(stream.Context(), func(ctx context.Context, emit func(*peerpb.HistoryAnswer) error) error {
		return source.Query(ctx, query, emit)
	}, func(answer *peerpb.HistoryAnswer) error {
		answer.Data = getEncoder().EncodeAll(answer.Data, nil)
		return stream.Send(answer)
	})
}

// Peers creates the sources of other nodes.
type Peers struct {
	ClusterID []byte
	Pool      *rpc.Pool
	// ResolveAddress returns a node's gRPC address.
	ResolveAddress func(nodeID uint32) (address string, found bool)
	// IsRemote reports whether a node is in another site. It may be nil.
	IsRemote func(nodeID uint32) bool
	// ObserveBytes receives the size of each answer.
	ObserveBytes func(byteCount int)
	// IsDiskExhausted reports whether this node's writes wait for free space, or for a disk that hangs.
	IsDiskExhausted func() bool

	// nodes maps a node ID to its *peerNode.
	nodes sync.Map
}

// peerNode is shared by the sources of one node.
type peerNode struct {
	copyPermits chan struct{}
	meter       throughputMeter
}

// NewSource returns the Source of a node's replica. It connects at its first query, and again after a failure.
func (p *Peers) NewSource(nodeID, shard uint32) Source {
	node, _ := p.nodes.LoadOrStore(nodeID, &peerNode{copyPermits: make(chan struct{}, maxCopiesPerPeer)})
	return &remoteSource{peers: p, node: node.(*peerNode), nodeID: nodeID, shard: shard, isRemote: p.IsRemote != nil && p.IsRemote(nodeID)}
}

type remoteSource struct {
	peers         *Peers
	node          *peerNode
	nodeID, shard uint32
	isRemote      bool

	// These are set while cancelStream is.
	cancelStream context.CancelFunc
	stream       peerpb.History_ReadClient
	address      string
	connection   *grpc.ClientConn
}

func (s *remoteSource) GetCopyPermits() chan struct{} { return s.node.copyPermits }

func (s *remoteSource) EstimateCost() float64 {
	cost := s.node.meter.recordChange(time.Now(), 0, 0, 0)
	if s.isRemote {
		cost += remoteCost
	}
	return cost
}

func (s *remoteSource) Close() {
	if s.cancelStream != nil {
		s.cancelStream()
		s.cancelStream, s.stream = nil, nil
	}
}

func (s *remoteSource) Query(ctx context.Context, query *peerpb.HistoryQuery, receive func(*peerpb.HistoryAnswer) error) error {
	s.node.meter.recordChange(time.Now(), +1, 0, 0)
	err := s.exchangeMessages(ctx, query, receive)
	s.node.meter.recordChange(time.Now(), -1, 0, 0)
	if err != nil {
		s.Close()
		return fmt.Errorf("node %d: %w", s.nodeID, err)
	}
	return nil
}

func (s *remoteSource) connect(query *peerpb.HistoryQuery) (streamContext context.Context, err error) {
	var found bool
	s.address, found = s.peers.ResolveAddress(s.nodeID)
	if !found {
		return nil, errors.New("its address is unknown")
	}
	s.connection, err = s.peers.Pool.Get(s.address)
	streamContext, s.cancelStream = context.WithCancel(rpc.WithClusterID(rpc.WithNodeID(context.Background(), s.nodeID), s.peers.ClusterID))
	// The verification of a peer writes nothing, and is what frees retired files.
	if query.FormerMemberId == 0 {
		go s.peers.cancelOnFullDisk(streamContext, s.cancelStream)
	}
	return streamContext, err
}

// cancelOnFullDisk ends a stream whose reader may wait for space indefinitely. Its source deletes no file until then.
func (p *Peers) cancelOnFullDisk(streamContext context.Context, cancelStream context.CancelFunc) {
	for wait.Sleep(streamContext, diskPollInterval) {
		if p.IsDiskExhausted() {
			cancelStream()
		}
	}
}

func (s *remoteSource) exchangeMessages(ctx context.Context, query *peerpb.HistoryQuery, receive func(*peerpb.HistoryAnswer) error) (err error) {
	var streamContext context.Context
	if s.stream == nil {
		streamContext, err = s.connect(query)
		if err != nil {
			return err
		}
	}
	cancelStream, address, connection := s.cancelStream, s.address, s.connection
	defer context.AfterFunc(ctx, cancelStream)()
	timer := time.AfterFunc(answerTimeout, func() {
		cancelStream()
		s.peers.Pool.Reset(address, connection)
	})
	defer timer.Stop()
	if s.stream == nil {
		s.stream, err = peerpb.NewHistoryClient(connection).Read(streamContext)
		if err != nil {
			return err
		}
	}
	query.Shard, query.IsRemote = s.shard, s.isRemote
	_ = s.stream.Send(query) // Recv returns the cause of a failure.
	for {
		s.node.meter.recordChange(time.Now(), 0, +1, 0)
		answer, err := s.stream.Recv()
		s.node.meter.recordChange(time.Now(), 0, -1, len(answer.GetData()))
		if err != nil {
			return err
		}
		timer.Stop()
		s.peers.ObserveBytes(len(answer.Data))
		if isCompressed(query) {
			answer.Data, err = getDecoder().DecodeAll(answer.Data, nil)
		}
		if err == nil {
			err = receive(answer)
		}
		if err != nil || !answer.HasContinuation {
			return err
		}
		timer.Reset(answerTimeout)
	}
}
