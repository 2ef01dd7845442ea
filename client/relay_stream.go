package client

import (
	"context"
	"errors"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// The field numbers of rootdiffv1.Frame.
var (
	doorbellsField      = rpc.GetFieldNumber(&rootdiffv1.Frame{}, "doorbells")
	staleShardsField    = rpc.GetFieldNumber(&rootdiffv1.Frame{}, "stale_shards")
	reachedShardsField  = rpc.GetFieldNumber(&rootdiffv1.Frame{}, "reached_shards")
	relayIDsField       = rpc.GetFieldNumber(&rootdiffv1.Frame{}, "relay_node_ids")
	relayClockField     = rpc.GetFieldNumber(&rootdiffv1.Frame{}, "relay_clock_us")
	depthHistoriesField = rpc.GetFieldNumber(&rootdiffv1.Frame{}, "depth_histories")
)

var errMalformedFrame = apierror.New(apierror.Internal, "doorbell frame is malformed")

// relayStream is one WatchFrames stream. One goroutine at a time uses it, but any may call abort.
type relayStream struct {
	client  *Client
	address string
	// connection is nil if address is unknown.
	connection *grpc.ClientConn
	// shards is nil for all shards.
	shards []uint32
	ctx    context.Context
	abort  context.CancelCauseFunc

	// frame is the one that is being handled, and aliases the connection's buffer.
	frame frame
}

// receiveFrames calls handleFrame, which must not block, after each change of s.frame, until the stream fails.
func (s *relayStream) receiveFrames(handleFrame func()) error {
	stream, err := rootdiffv1.NewReplicaClient(s.connection).WatchFrames(s.ctx, &rootdiffv1.WatchFramesRequest{Shards: s.shards})
	if err != nil {
		return err
	}
	return rpc.ReceiveEach(stream, func(message []byte) error {
		err := s.frame.parseMessage(message)
		if err == nil {
			handleFrame()
		}
		return err
	})
}

func (s *relayStream) getSocket() net.Conn { return s.client.pool.GetSocket(s.address) }

func (s *relayStream) closeStream() {
	if s.connection != nil && errors.Is(context.Cause(s.ctx), errSilentRelay) {
		s.client.resetSilentConnection(s.address, s.connection)
	} else if s.connection != nil {
		s.client.closeUnreachableConnection(s.address, s.connection)
	}
	s.abort(nil)
}

// frame is a decoded rootdiffv1.Frame.
type frame struct {
	doorbells, depthHistories            []byte
	relayClock                           time.Duration
	staleShards, reachedShards, relayIDs []uint32
}

// parseMessage decodes data without allocating. doorbells aliases data.
func (f *frame) parseMessage(data []byte) (err error) {
	*f = frame{staleShards: f.staleShards[:0], reachedShards: f.reachedShards[:0], relayIDs: f.relayIDs[:0]}
	for len(data) > 0 && err == nil {
		field, fieldType, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			return errMalformedFrame
		}
		valueSize := protowire.ConsumeFieldValue(field, fieldType, data[tagSize:])
		if valueSize < 0 {
			return errMalformedFrame
		}
		value := data[tagSize : tagSize+valueSize]
		data = data[tagSize+valueSize:]
		if fieldType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(value)
		}
		switch field {
		case doorbellsField:
			f.doorbells = value
		case depthHistoriesField:
			f.depthHistories = value
		case relayClockField:
			microseconds, _ := protowire.ConsumeVarint(value)
			f.relayClock = time.Duration(microseconds) * time.Microsecond
		case staleShardsField:
			f.staleShards, err = appendUvarints(f.staleShards, value)
		case reachedShardsField:
			f.reachedShards, err = appendUvarints(f.reachedShards, value)
		case relayIDsField:
			f.relayIDs, err = appendUvarints(f.relayIDs, value)
		}
	}
	if err != nil || len(f.doorbells)%wire.DoorbellBytes != 0 {
		return errMalformedFrame
	}
	return nil
}

func appendUvarints(values []uint32, packed []byte) ([]uint32, error) {
	decoder := wire.NewDecoder(packed)
	for decoder.Len() > 0 {
		values = append(values, uint32(decoder.ReadUvarint()))
	}
	return values, decoder.Err()
}
