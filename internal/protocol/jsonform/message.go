package jsonform

import (
	"encoding/base64"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// ConvertMessage returns the JSON form of an Admin message. Unlike protojson it writes 64-bit integers
// as numbers, enum values in lower case without their prefix, and bytes as text, or under
// NAME_base64 if they are not UTF-8.
func ConvertMessage(message protoreflect.Message) map[string]any {
	object := map[string]any{}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		name := string(field.Name())
		if !field.IsList() && field.Kind() == protoreflect.BytesKind && !utf8.Valid(message.Get(field).Bytes()) {
			object[name+"_base64"] = message.Get(field).Bytes()
			continue
		} else if !field.IsList() {
			object[name] = convertValue(field, message.Get(field))
			continue
		}
		list := message.Get(field).List()
		values, isBinary := make([]any, list.Len()), false
		for index := range values {
			values[index] = convertValue(field, list.Get(index))
			isBinary = isBinary || field.Kind() == protoreflect.BytesKind && !utf8.Valid(list.Get(index).Bytes())
		}
		if isBinary {
			name += "_base64"
			for index := range values {
				values[index] = base64.StdEncoding.EncodeToString(list.Get(index).Bytes())
			}
		}
		object[name] = values
	}
	return object
}

func convertValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return ConvertMessage(value.Message())
	case protoreflect.BytesKind:
		return string(value.Bytes())
	case protoreflect.EnumKind:
		// The name of the zero value is the common prefix and UNSPECIFIED.
		values := field.Enum().Values()
		if named := values.ByNumber(value.Enum()); named != nil {
			return strings.ToLower(strings.TrimPrefix(string(named.Name()), strings.TrimSuffix(string(values.Get(0).Name()), "UNSPECIFIED")))
		}
	}
	return value.Interface()
}
