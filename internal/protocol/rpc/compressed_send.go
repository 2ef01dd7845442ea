package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"reflect"
	"runtime"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// compressionSlots has one element per message that is being compressed or decompressed. That work never waits, and
// its memory is charged to no request.
var compressionSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// SendTracked is stream.SendMsg for the server's own stream, so it belongs in the first interceptor. On a stream with
// compression it queues the compressed copy itself, since gRPC does not report when it has written its own copy.
func SendTracked(stream grpc.ServerStream, message TrackedMessage) error {
	actual := grpc.ServerTransportStreamFromContext(stream.Context())
	transport, isReadable := actual.(transportStream)
	if !isReadable {
		return newTransportStreamError(actual)
	}
	compressor := encoding.GetCompressor(transport.RecvCompress()) // A server answers with the client's compressor.
	if compressor == nil {
		return stream.SendMsg(message)
	}
	encoded, err := codec{}.Marshal(message.GetMessage())
	if err != nil {
		return status.Errorf(codes.Internal, "encode the message: %v", err)
	}
	// The sender may keep the encoding until the compressed copy is released.
	message.HandleEncoding(2 * encoded.Len())
	payload, err := compressBuffers(compressor, encoded)
	encoded.Free()
	payload = append(payload, newReleaseNotifier(message))
	defer payload.Free()
	if err != nil {
		return status.Errorf(codes.Internal, "compress the message: %v", err)
	}
	return writeMessage(transport, binary.BigEndian.AppendUint32([]byte{1}, uint32(payload.Len())), payload)
}

func compressBuffers(compressor encoding.Compressor, encoded mem.BufferSlice) (compressed mem.BufferSlice, _ error) {
	compressionSlots <- struct{}{}
	defer func() { <-compressionSlots }()
	writer, err := compressor.Compress(mem.NewWriter(&compressed, encodingPool))
	if err != nil {
		return nil, err
	}
	reader := encoded.Reader()
	defer reader.Close()
	_, err = io.Copy(writer, reader)
	err = errors.Join(err, writer.Close())
	return compressed, err
}

// writeMessage calls the undocumented Write of gRPC's transport stream. No interface can declare that method,
// because its last parameter, which a server ignores, has an internal type.
func writeMessage(transport transportStream, header []byte, payload mem.BufferSlice) error {
	write := reflect.ValueOf(transport).MethodByName("Write")
	results := write.Call([]reflect.Value{reflect.ValueOf(header), reflect.ValueOf(payload), reflect.Zero(write.Type().In(2))})
	err, _ := results[0].Interface().(error)
	return err
}

// DisableResponseCompression makes the call with context ctx answer a compressed request without compression.
func DisableResponseCompression(ctx context.Context) error {
	transport, isReadable := grpc.ServerTransportStreamFromContext(ctx).(transportStream)
	if isReadable && transport.RecvCompress() == "" {
		return nil
	}
	return grpc.SetSendCompressor(ctx, encoding.Identity)
}
