package jsonform

import (
	"bytes"
	"encoding/base64"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// A condition that is ignored turns a guarded write into an overwrite. So the requests in this file refuse unknown and repeated
// fields, and the null or false that an unset variable produces in a condition.

// fieldSet has one bit for each element of fieldNames.
type fieldSet uint16

var fieldNames = []string{"kind", "key", "value", "idempotency_key", "key_base64", "value_base64", "if_absent", "if_present", "if_value_hash", "operations", "depth", "writes", "keys"}

const (
	kindField fieldSet = 1 << iota
	keyField
	valueField
	idempotencyKeyField
	keyBase64Field
	valueBase64Field
	ifAbsentField
	ifPresentField
	ifValueHashField
	operationsField
	depthField
	writesField
	keysField

	keyFields       = keyField | keyBase64Field
	valueFields     = valueField | valueBase64Field
	conditionFields = ifAbsentField | ifPresentField | ifValueHashField
	operationFields = kindField | keyFields | valueFields | conditionFields
)

func (s fieldSet) getName() string  { return fieldNames[bits.TrailingZeros16(uint16(s))] }
func (s fieldSet) countFields() int { return bits.OnesCount16(uint16(s)) }

// requestParser reads one request body. Its results take as many bytes as the body, beside their structs.
type requestParser struct {
	decoder *jsontext.Decoder
	// data holds the decoded strings, and is never reallocated.
	data       []byte
	operations []client.Operation
	// requestError ends the parsing. itemError is the first failure of the current write, after which parsing continues.
	requestError, itemError error
}

// parseRequest calls readList with the decoder before the value of the body's only field.
func parseRequest(body []byte, field fieldSet, readList func(*requestParser)) error {
	// Strings are validated when they are decoded, and names by readObject.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
	p := &requestParser{decoder: decoder, data: make([]byte, 0, len(body))}
	if p.readObject("the request body", field, func(fieldSet) { readList(p) }) == 0 {
		p.failItem("the request body has no field %q", field.getName())
	}
	if offset := decoder.InputOffset(); p.requestError == nil && len(bytes.TrimSpace(body[offset:])) > 0 {
		p.failItem("request body continues after the JSON object that ends at byte %d", offset)
	}
	if p.requestError != nil {
		return p.requestError
	}
	return p.itemError
}

// ParseBatch decodes {"operations": [...]}.
func ParseBatch(body []byte) (operations []client.Operation, err error) {
	err = parseRequest(body, operationsField, func(p *requestParser) { operations = p.readOperations(wire.MaxBatchOperations) })
	return operations, err
}

// ParseWrites decodes {"writes": [...]}. A write that is valid JSON but malformed has no operations, and its error in refusals.
func ParseWrites(body []byte) (writes []client.Write, refusals map[int]error, err error) {
	const usualWriteBytes = 128
	refusals = map[int]error{}
	err = parseRequest(body, writesField, func(p *requestParser) {
		capacity := min(len(body)/usualWriteBytes, wire.MaxRequestItems)
		writes, p.operations = make([]client.Write, 0, capacity), make([]client.Operation, 0, capacity)
		p.readList("writes", wire.MaxRequestItems, func(index int) {
			bodyError := p.itemError
			p.itemError = nil
			if writes = append(writes, p.readWrite()); p.itemError != nil {
				writes[index], refusals[index] = client.Write{}, p.itemError
			}
			p.itemError = bodyError
		})
	})
	return writes, refusals, err
}

// ParseKeys decodes {"keys": [...]}, in which each key is a string, {"key"} or {"key_base64"}.
func ParseKeys(body []byte) (keys [][]byte, err error) {
	err = parseRequest(body, keysField, func(p *requestParser) {
		p.readList("keys", wire.MaxRequestItems, func(index int) {
			var operation client.Operation
			isValid := p.itemError == nil
			if p.decoder.PeekKind() == '{' {
				p.checkOneForm(p.readOperationObject("the key", keyFields, &operation, nil), keyField, keyBase64Field)
			} else {
				operation.Key = p.decodeString(keyField, p.readValue())
			}
			if keys = append(keys, operation.Key); isValid {
				p.locateItemError("key", index)
			}
		})
	})
	return keys, err
}

func (p *requestParser) failItem(format string, arguments ...any) {
	if p.itemError == nil {
		p.itemError = apierror.New(apierror.InvalidArgument, format, arguments...)
	}
}

func (p *requestParser) locateItemError(subject string, index int) {
	if p.itemError != nil {
		p.itemError = apierror.New(apierror.InvalidArgument, "%s %d: %s", subject, index, apierror.Convert(p.itemError).Message)
	}
}

func (p *requestParser) checkSyntax(err error) {
	if err != nil && p.requestError == nil {
		p.requestError = apierror.New(apierror.InvalidArgument, "request body is not the expected JSON: %.300s", err.Error())
	}
}

// readValue returns the next value, which is valid until the next read, or null after a syntax error.
func (p *requestParser) readValue() jsontext.Value {
	value, err := p.decoder.ReadValue()
	if err != nil {
		p.checkSyntax(err)
		return jsontext.Value("null")
	}
	return value
}

func (p *requestParser) skipToken() {
	_, err := p.decoder.ReadToken()
	p.checkSyntax(err)
}

// readList calls readItem, which must read one value, for each item. More than maxCount end the request.
func (p *requestParser) readList(subject string, maxCount int, readItem func(index int)) {
	if p.decoder.PeekKind() != '[' {
		p.failItem("%s is %.80s, expected an array", subject, p.readValue())
		return
	}
	p.skipToken()
	for index := 0; p.requestError == nil && p.decoder.PeekKind() != ']'; index++ {
		if index < maxCount {
			readItem(index)
			continue
		}
		for ; p.requestError == nil && p.decoder.PeekKind() != ']'; index++ {
			p.readValue()
		}
		if p.requestError == nil {
			p.requestError = wire.CheckSize("count of "+subject, index, maxCount)
		}
	}
	p.skipToken()
}

// readObject calls readField, which must read one value, for each field, and returns the fields.
func (p *requestParser) readObject(subject string, allowed fieldSet, readField func(fieldSet)) (found fieldSet) {
	if p.decoder.PeekKind() != '{' {
		p.failItem("%s is %.80s, expected an object", subject, p.readValue())
		return 0
	}
	p.skipToken()
	for p.requestError == nil && p.decoder.PeekKind() != '}' {
		name := p.readValue()
		switch field := findField(name) & allowed; {
		case field == 0:
			p.failItem("unknown field %.80s", name)
			p.readValue()
		case found&field != 0:
			p.failItem("field %s appears twice", name)
			p.readValue()
		default:
			found |= field
			readField(field)
		}
	}
	p.skipToken()
	return found
}

// findField returns 0 for an unknown name. Like encoding/json, it ignores case.
func findField(quotedName []byte) fieldSet {
	for index, name := range fieldNames {
		if len(quotedName) == len(name)+2 && string(quotedName[1:len(name)+1]) == name {
			return 1 << index
		}
	}
	name, _ := jsontext.AppendUnquote(nil, quotedName) // An invalid name matches nothing.
	if index := slices.Index(fieldNames, strings.ToLower(string(name))); index >= 0 {
		return 1 << index
	}
	return 0
}

func (p *requestParser) decodeString(field fieldSet, value jsontext.Value) []byte {
	if value.Kind() != '"' {
		p.failItem("%s is %.80s, expected a string", field.getName(), value)
		return nil
	}
	start := len(p.data)
	data, err := jsontext.AppendUnquote(p.data, value)
	if err != nil {
		p.failItem("%s is not valid Unicode; for a key or value, use the field with the suffix _base64", field.getName())
		return nil
	}
	if field&(keyBase64Field|valueBase64Field) != 0 {
		decoded, err := base64.StdEncoding.AppendDecode(nil, data[start:])
		if err != nil {
			p.failItem("%s: %v", field.getName(), err)
		}
		data = append(data[:start], decoded...)
	}
	p.data = data
	return slices.Clip(data[start:])
}

func (p *requestParser) checkOneForm(found, text, binary fieldSet) {
	if (found & (text | binary)).countFields() != 1 {
		p.failItem("expected exactly one of the fields %q and %q", text.getName(), binary.getName())
	}
}

// readOperationObject returns the fields that are not null. It passes those that no operation has to readOtherField.
func (p *requestParser) readOperationObject(subject string, allowed fieldSet, operation *client.Operation, readOtherField func(fieldSet)) fieldSet {
	var nullFields fieldSet
	found := p.readObject(subject, allowed, func(field fieldSet) {
		if field&operationFields == 0 {
			readOtherField(field)
			return
		}
		switch value := p.readValue(); {
		case field&conditionFields != 0:
			p.decodeCondition(field, value, operation)
		case value.Kind() == 'n':
			nullFields |= field
		case field == kindField:
			name := p.decodeString(field, value)
			if operation.Kind = operationKindsByName[string(name)]; operation.Kind == 0 {
				p.failItem("kind is %.80q, expected put, delete or check", name)
			}
		case field&keyFields != 0:
			operation.Key = p.decodeString(field, value)
		default:
			operation.Value = p.decodeString(field, value)
		}
	})
	return found &^ nullFields
}

var operationKindsByName = map[string]client.OperationKind{"put": client.OperationPut, "delete": client.OperationDelete, "check": client.OperationCheck}

func (p *requestParser) decodeCondition(field fieldSet, value jsontext.Value, operation *client.Operation) {
	var err error
	switch {
	case field == ifValueHashField:
		operation.Condition = client.ConditionValueHash
		if operation.ValueHash, err = tree.ParseHash(string(p.decodeString(field, value))); err != nil {
			p.failItem("if_value_hash is %.80s, expected a string of 64 hexadecimal digits", value)
		}
	case value.Kind() != 't':
		p.failItem("%s is %.80s, expected true; omit the field for no condition", field.getName(), value)
	case field == ifAbsentField:
		operation.Condition = client.ConditionAbsent
	default:
		operation.Condition = client.ConditionPresent
	}
}

// addOperation checks that operation, which had the fields found, is complete.
func (p *requestParser) addOperation(operation *client.Operation, found fieldSet) {
	if found&kindField == 0 {
		p.failItem("kind is missing, expected put, delete or check")
	}
	if (found & conditionFields).countFields() > 1 {
		p.failItem("expected at most one of if_absent, if_present and if_value_hash")
	}
	p.checkOneForm(found, keyField, keyBase64Field)
	if operation.Kind == client.OperationPut {
		p.checkOneForm(found, valueField, valueBase64Field)
	} else if found&valueFields != 0 {
		p.failItem("a delete or check takes no value")
	}
	if p.operations = append(p.operations, *operation); len(p.operations) > wire.MaxRequestOperations && p.requestError == nil {
		p.requestError = apierror.New(apierror.TooLarge, "the request has more than %d operations, which is the limit", wire.MaxRequestOperations)
	}
}

func (p *requestParser) readOperations(maxCount int) []client.Operation {
	start := len(p.operations)
	p.readList("operations", maxCount, func(index int) {
		var operation client.Operation
		isValid := p.itemError == nil
		if p.addOperation(&operation, p.readOperationObject("the operation", operationFields, &operation, nil)); isValid {
			p.locateItemError("operation", index)
		}
	})
	return slices.Clip(p.operations[start:])
}

func (p *requestParser) readWrite() (write client.Write) {
	var operation client.Operation
	found := p.readOperationObject("the write", operationFields|operationsField|idempotencyKeyField|depthField, &operation, func(field fieldSet) {
		switch field {
		case operationsField:
			write.Operations = p.readOperations(wire.MaxRequestOperations)
		case idempotencyKeyField:
			if write.IdempotencyKey = string(p.decodeString(field, p.readValue())); write.IdempotencyKey == "" {
				p.failItem("idempotency_key is empty; omit the field for none")
			}
		default:
			value := p.readValue()
			depth, err := strconv.ParseUint(string(value), 10, 32)
			if write.Depth = uint8(min(depth, math.MaxUint8)); err != nil {
				p.failItem("depth is %.80s, expected an unsigned 32-bit integer", value)
			}
		}
	})
	if found&operationsField == 0 {
		p.addOperation(&operation, found)
		write.Operations = slices.Clip(p.operations[len(p.operations)-1:])
	} else if found&operationFields != 0 {
		p.failItem("the write has both operations and %s, expected only one of them", (found & operationFields).getName())
	}
	return write
}
