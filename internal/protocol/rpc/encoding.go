package rpc

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Encodable is a generated message that can be encoded into a caller's buffer.
type Encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// GetFieldNumber returns the number of a field for code that encodes or decodes it directly. It
// panics if message has no field with that name, so call it during package initialization.
func GetFieldNumber(message protoreflect.ProtoMessage, name protoreflect.Name) protowire.Number {
	return message.ProtoReflect().Descriptor().Fields().ByName(name).Number()
}

// AppendMessage appends the fields of message.
func AppendMessage(buffer []byte, message Encodable) []byte {
	return appendSized(buffer, message, message.SizeVT())
}

// AppendField appends message as a field of an enclosing message.
func AppendField(buffer []byte, number protowire.Number, message Encodable) []byte {
	size := message.SizeVT()
	return appendSized(AppendFieldHeader(buffer, number, size), message, size)
}

// AppendFieldHeader appends the tag and the length that precede a field of size bytes.
func AppendFieldHeader(buffer []byte, number protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.BytesType), uint64(size))
}

func appendSized(buffer []byte, message Encodable, size int) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, size)[:start+size]
	// The generated code fails only for nested messages of other packages, which the API does not have.
	_, _ = message.MarshalToSizedBufferVT(buffer[start:])
	return buffer
}
