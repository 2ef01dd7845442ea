package rpc

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// ReceiveGuard observes the messages of one stream while they arrive.
type ReceiveGuard interface {
	// BeginReceive gets a message's size on the wire before its payload is read. An error ends the stream.
	BeginReceive(byteCount int) error
	// EndReceive follows each successful BeginReceive, once the read has ended.
	EndReceive(byteCount int)
}

// transportStream is the part of gRPC's ServerTransportStream that its RecvMsg reads from. gRPC does not
// document these methods, but has no other way to get the size of an incomplete message.
type transportStream interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
	RecvCompress() string
	WriteStatus(*status.Status) error
}

// GuardReceives returns a stream whose RecvMsg reports to guard, and otherwise behaves as that of a server
// with NewServerOptions. It does not call stream.RecvMsg, so it belongs in the server's first interceptor.
func GuardReceives(stream grpc.ServerStream, guard ReceiveGuard) (grpc.ServerStream, error) {
	guarded, err := newGuardedStream(stream.Context(), guard, MaxMessageBytes)
	if err != nil {
		return nil, err
	}
	guarded.ServerStream = stream
	return guarded, nil
}

// ReceiveRequest reads the only request of the call with context ctx, and reports to guard. It refuses one above
// maxBytes before its payload is read. It waits for the end of the client's stream, so gRPC buffers nothing afterwards.
func ReceiveRequest(ctx context.Context, guard ReceiveGuard, maxBytes int) (encoded EncodedRequest, _ error) {
	stream, err := newGuardedStream(ctx, guard, maxBytes)
	if err != nil {
		return nil, err
	}
	err = stream.RecvMsg(&encoded)
	if errors.Is(err, io.EOF) {
		return nil, status.Error(codes.Internal, "the call has no request message, expected 1")
	}
	if err != nil {
		return nil, err
	}
	err = guard.BeginReceive(len(encoded))
	if err != nil {
		return nil, err
	}
	defer guard.EndReceive(len(encoded))
	err = stream.transport.ReadMessageHeader(stream.header[:])
	if err == nil {
		return nil, status.Error(codes.Internal, "the call has several request messages, expected 1")
	}
	if errors.Is(err, io.EOF) {
		return encoded, nil
	}
	return nil, err
}

// receiveEnd waits for the end of the client's gRPC stream, which must have no message. gRPC buffers nothing for it afterwards.
func receiveEnd(ctx context.Context) error {
	stream, err := newGuardedStream(ctx, nil, 0)
	if err == nil {
		err = stream.transport.ReadMessageHeader(stream.header[:])
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return cmp.Or(err, status.Error(codes.Internal, "the stream uses frames, and has a gRPC message"))
}

// EncodedRequest is a request message after decompression.
type EncodedRequest []byte

// DecodeInto first calls reserve with the memory that decoding adds to e, and returns its error without decoding.
// The fields of request then refer to e.
func (e EncodedRequest) DecodeInto(request any, reserve func(decodedBytes int) error) error {
	message, isMessage := request.(proto.Message)
	if !isMessage {
		return status.Errorf(codes.Internal, "the request has type %T, expected a proto.Message", request)
	}
	decodedBytes, err := codec{maxNestedCount: maxNestedMessageCount}.estimateDecodedBytes(e, message)
	if err != nil {
		return convertDecodeError(err)
	}
	if err := reserve(decodedBytes); err != nil {
		return err
	}
	return convertDecodeError(decodeMessage(e, message))
}

func convertDecodeError(err error) error {
	if err == nil {
		return nil
	}
	return status.Errorf(codes.Internal, "decode the message: %v", err)
}

// EndCall answers the call with context ctx with err while its handler runs, which interrupts ReceiveRequest.
func EndCall(ctx context.Context, err error) {
	transport, isWritable := grpc.ServerTransportStreamFromContext(ctx).(transportStream)
	if isWritable {
		_ = transport.WriteStatus(status.Convert(err)) // It fails only if the connection is closed.
	}
}

func newGuardedStream(ctx context.Context, guard ReceiveGuard, maxBytes int) (*guardedStream, error) {
	actual := grpc.ServerTransportStreamFromContext(ctx)
	transport, isReadable := actual.(transportStream)
	if !isReadable {
		return nil, newTransportStreamError(actual)
	}
	return &guardedStream{transport: transport, guard: guard, maxBytes: int64(maxBytes)}, nil
}

func newTransportStreamError(actual grpc.ServerTransportStream) error {
	return status.Errorf(codes.Internal, "gRPC's transport stream %T does not implement rpc.transportStream", actual)
}

type guardedStream struct {
	grpc.ServerStream
	transport transportStream
	guard     ReceiveGuard
	maxBytes  int64
	// header is the compression flag and the big-endian size of a message.
	header [5]byte
}

func (s *guardedStream) RecvMsg(message any) error {
	payload, err := s.readPayload()
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return status.Error(codes.Internal, err.Error())
	}
	if err != nil {
		return err
	}
	defer payload.Free()
	encoded := payload
	if s.header[0] != 0 {
		compressionSlots <- struct{}{}
		defer func() { <-compressionSlots }()
		encoded, err = s.decompressPayload(payload)
		if err != nil {
			return err
		}
	}
	return convertDecodeError(codec{maxNestedCount: maxNestedMessageCount}.Unmarshal(encoded, message))
}

func (s *guardedStream) readPayload() (mem.BufferSlice, error) {
	err := s.transport.ReadMessageHeader(s.header[:])
	if err != nil {
		return nil, err
	}
	byteCount := binary.BigEndian.Uint32(s.header[1:])
	if int64(byteCount) > s.maxBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "the message has %d bytes, limit is %d", byteCount, s.maxBytes)
	}
	err = s.guard.BeginReceive(int(byteCount))
	if err != nil {
		return nil, err
	}
	defer s.guard.EndReceive(int(byteCount))
	payload, err := s.transport.Read(int(byteCount))
	if errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF
	}
	return payload, err
}

func (s *guardedStream) decompressPayload(payload mem.BufferSlice) (mem.BufferSlice, error) {
	compressor := encoding.GetCompressor(s.transport.RecvCompress())
	if s.header[0] != 1 || compressor == nil {
		return nil, status.Errorf(codes.Internal, "compression flag %d is invalid with grpc-encoding %q", s.header[0], s.transport.RecvCompress())
	}
	compressed := payload.Reader()
	defer compressed.Close()
	var encoded []byte
	reader, err := compressor.Decompress(compressed)
	if err == nil {
		if closer, isCloser := reader.(io.Closer); isCloser {
			defer closer.Close()
		}
		encoded, err = io.ReadAll(io.LimitReader(reader, s.maxBytes+1))
	}
	if err != nil {
		return nil, status.Errorf(codes.Internal, "decompress the message: %v", err)
	}
	if int64(len(encoded)) > s.maxBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "the decompressed message exceeds the limit of %d bytes", s.maxBytes)
	}
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, nil
}
