// Package rpc holds the gRPC settings that clients and nodes share: the codec, connection options
// that recover from a partition in well under a second, and a connection pool.
package rpc

import (
	"bytes"
	"fmt"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
)

// Raw is an encoded message. Sending one does not copy it, so many streams can share it and it must
// not be modified afterwards. Receiving into a *Raw yields a buffer that the receiver owns.
type Raw []byte

// RawParts is an encoded message that is the concatenation of its parts, sent without copying.
type RawParts [][]byte

// encodingPool has a size for each power of two. The default pool has none between 32 KiB and 1 MiB,
// so a topology that 1,000 callers fetch at once would take 1 GiB. It fails only for an exponent above 63.
var encodingPool, _ = mem.NewBinaryTieredBufferPool(11, 12, 13, 14, 15, 16, 17, 18, 19, 20)

type fastMessage interface {
	protoreflect.ProtoMessage
	Encodable
	UnmarshalVTUnsafe([]byte) error
}

// codec is wire-compatible with the standard protobuf codec. The bytes and string fields of a
// decoded message alias one buffer that is never reused, so whatever retains a field retains the
// whole message.
type codec struct {
	// maxNestedCount, unless 0, bounds the messages within a received message. An empty one takes
	// 2 bytes encoded and over 100 decoded, so the size limit alone allows gigabytes.
	maxNestedCount int
}

const (
	// DecodedMessageBytes estimates the memory of a nested message, such as an operation or a key range, beside its
	// encoding: its struct, and the form to which a handler converts it.
	DecodedMessageBytes = 256
	// decodedItemBytes is the slice header of an element of a repeated string or bytes field.
	decodedItemBytes = 24
)

// countNestedMessages counts each element of a repeated string or bytes field as a message too, and estimates the
// memory that decoding adds to encoded. It refuses malformed data, because the generated decoder skips some
// malformed fields and would then decode messages that were not counted.
func countNestedMessages(encoded []byte, descriptor protoreflect.MessageDescriptor) (count, decodedBytes int, _ error) {
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			return 0, 0, fmt.Errorf("%s: %w", descriptor.FullName(), protowire.ParseError(size))
		}
		switch field := descriptor.Fields().ByNumber(number); {
		case field == nil:
		case wireType != protowire.BytesType:
			if field.IsList() {
				decodedBytes += 8
			}
		case field.Message() != nil:
			_, _, tagSize := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagSize:])
			nestedCount, nestedBytes, err := countNestedMessages(nested, field.Message())
			if err != nil {
				return 0, 0, err
			}
			count, decodedBytes = count+1+nestedCount, decodedBytes+DecodedMessageBytes+nestedBytes
		case !field.IsList():
		case field.Kind() == protoreflect.Uint32Kind:
			// A packed list has up to one element per byte, and 4 take the memory of a string.
			count, decodedBytes = count+1+size/4, decodedBytes+4*size
		case field.Kind() == protoreflect.Uint64Kind:
			count, decodedBytes = count+1, decodedBytes+8*size
		default:
			count, decodedBytes = count+1, decodedBytes+decodedItemBytes
		}
		encoded = encoded[size:]
	}
	return count, decodedBytes, nil
}

// estimateDecodedBytes returns the memory that decoding encoded into message adds. It fails above c.maxNestedCount.
func (c codec) estimateDecodedBytes(encoded []byte, message proto.Message) (int, error) {
	count, decodedBytes, err := countNestedMessages(encoded, message.ProtoReflect().Descriptor())
	if count > c.maxNestedCount {
		return 0, fmt.Errorf("the request has %d nested messages, limit is %d", count, c.maxNestedCount)
	}
	return decodedBytes, err
}

// decodeMessage takes ownership of encoded.
func decodeMessage(encoded []byte, message proto.Message) error {
	if fast, isFast := message.(fastMessage); isFast {
		return fast.UnmarshalVTUnsafe(encoded)
	}
	return proto.Unmarshal(encoded, message)
}

func (codec) Name() string { return grpcproto.Name }

func (c codec) Marshal(message any) (mem.BufferSlice, error) {
	switch message := message.(type) {
	case TrackedMessage:
		return c.marshalTracked(message)
	case Raw:
		return mem.BufferSlice{mem.SliceBuffer(message)}, nil
	case RawParts:
		buffers := make(mem.BufferSlice, len(message))
		for index, part := range message {
			buffers[index] = mem.SliceBuffer(part)
		}
		return buffers, nil
	case fastMessage:
		size := message.SizeVT()
		if mem.IsBelowBufferPoolingThreshold(size) {
			data := make([]byte, size)
			_, err := message.MarshalToSizedBufferVT(data)
			return mem.BufferSlice{mem.SliceBuffer(data)}, err
		}
		data := encodingPool.Get(size)
		_, err := message.MarshalToSizedBufferVT(*data)
		return mem.BufferSlice{mem.NewBuffer(data, encodingPool)}, err
	case proto.Message:
		if size := proto.Size(message); !mem.IsBelowBufferPoolingThreshold(size) {
			data := encodingPool.Get(size)
			encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*data)[:0], message)
			if err != nil {
				return nil, err
			}
			*data = encoded
			return mem.BufferSlice{mem.NewBuffer(data, encodingPool)}, nil
		}
	}
	return encoding.GetCodecV2(grpcproto.Name).Marshal(message)
}

// joinBuffers returns a copy of data. Unlike BufferSlice.Materialize, it does not first zero the memory.
func joinBuffers(data mem.BufferSlice) []byte {
	parts := make([][]byte, len(data))
	for index, buffer := range data {
		parts[index] = buffer.ReadOnlyData()
	}
	return bytes.Join(parts, nil)
}

func (c codec) Unmarshal(data mem.BufferSlice, message any) error {
	switch message := message.(type) {
	case *Raw:
		*message = recycle.TakeBuffer(data.Len())[:data.Len()]
		data.CopyTo(*message)
		return nil
	case MessageHandler:
		buffer := data.MaterializeToBuffer(encodingPool)
		defer buffer.Free()
		return message(buffer.ReadOnlyData())
	}
	return c.decodeOwned(joinBuffers(data), message)
}

// decodeOwned takes ownership of encoded.
func (c codec) decodeOwned(encoded []byte, message any) error {
	switch message := message.(type) {
	case *Raw:
		*message = encoded
	case *EncodedRequest:
		*message = encoded
	case proto.Message:
		if c.maxNestedCount > 0 && len(encoded) > 2*c.maxNestedCount {
			if _, err := c.estimateDecodedBytes(encoded, message); err != nil {
				return err
			}
		}
		return decodeMessage(encoded, message)
	default:
		return encoding.GetCodecV2(grpcproto.Name).Unmarshal(mem.BufferSlice{mem.SliceBuffer(encoded)}, message)
	}
	return nil
}

// DecodeRequest decodes a client's message, within the limit of nested messages. The fields of message may refer to encoded.
func DecodeRequest(encoded []byte, message proto.Message) error {
	return convertDecodeError(codec{maxNestedCount: maxNestedMessageCount}.decodeOwned(encoded, message))
}
