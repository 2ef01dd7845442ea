package jsonform

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/tree"
)

// object is a buffer that ends in an unfinished JSON object. Field names need no escaping.
type object []byte

func beginObject(buffer []byte) object { return append(buffer, '{') }

func (o object) end() []byte { return append(o, '}') }

func (o object) addName(name string) object {
	if o[len(o)-1] != '{' {
		o = append(o, ',')
	}
	return append(append(append(o, '"'), name...), '"', ':')
}

func (o object) addNumber(name string, value uint64) object {
	return strconv.AppendUint(o.addName(name), value, 10)
}

func (o object) addNumbers(name string, values []uint32) object {
	return o.addList(name, len(values), func(buffer []byte, index int) []byte { return strconv.AppendUint(buffer, uint64(values[index]), 10) })
}

func (o object) addList(name string, itemCount int, appendItem func(buffer []byte, index int) []byte) object {
	o = append(o.addName(name), '[')
	for index := range itemCount {
		if index > 0 {
			o = append(o, ',')
		}
		o = appendItem(o, index)
	}
	return append(o, ']')
}

func (o object) addBool(name string, value bool) object {
	return strconv.AppendBool(o.addName(name), value)
}

func (o object) addHash(name string, hash tree.Hash) object { return o.addHex(name, hash[:]) }

func (o object) addHex(name string, value []byte) object {
	return append(hex.AppendEncode(append(o.addName(name), '"'), value), '"')
}

func (o object) addString(name, value string) object {
	return appendQuoted(o.addName(name), strings.ToValidUTF8(value, string(utf8.RuneError)))
}

func (o object) addBytes(name string, value []byte) object {
	if isPlainASCII(value) {
		return append(append(append(o.addName(name), '"'), value...), '"')
	}
	if utf8.Valid(value) {
		return appendQuoted(o.addName(name), value)
	}
	return o.addBase64(name, value)
}

func (o object) addBase64(name string, value []byte) object {
	return append(base64.StdEncoding.AppendEncode(append(o.addName(name+"_base64"), '"'), value), '"')
}

// isPlainASCII reports whether text is ASCII that needs no escaping. It tests eight bytes at a time, and
// returns false for a shorter text.
func isPlainASCII(text []byte) bool {
	for offset := 0; offset+8 < len(text); offset += 8 {
		if hasSpecialByte(binary.LittleEndian.Uint64(text[offset:])) {
			return false
		}
	}
	return len(text) >= 8 && !hasSpecialByte(binary.LittleEndian.Uint64(text[len(text)-8:]))
}

// hasSpecialByte reports whether word has a byte above 0x7f, a control character, a quote or a backslash.
// In each subtraction, the lowest such byte borrows and sets its high bit.
func hasSpecialByte(word uint64) bool {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	return (word|(word-' '*lowBits)|((word^'"'*lowBits)-lowBits)|((word^'\\'*lowBits)-lowBits))&highBits != 0
}

// backslashCounts is 1 for the printable characters that need a backslash.
var backslashCounts = [256]uint8{'"': 1, '\\': 1}

// getQuotedCapacity returns room for all of text in appendQuoted, and for what usually follows it. Growing in
// steps would allocate four times the result for a text of control characters.
func getQuotedCapacity[Text string | []byte](text Text) int {
	byteCount := 2*len(text) + len(text)/16
	for index := range len(text) {
		if text[index] < ' ' {
			byteCount += len(`\u0000`) - 2
		}
	}
	return byteCount
}

// appendQuoted appends text, which must be UTF-8, as a JSON string. Values are often JSON themselves, so
// a quote costs no branch.
func appendQuoted[Text string | []byte](buffer []byte, text Text) []byte {
	const hexDigits = "0123456789abcdef"
	buffer = append(buffer, '"')
	for {
		if cap(buffer)-len(buffer) < 2*len(text) {
			// recycle.RecycleBuffer ignores what append allocates, and that garbage can outrun the collector.
			buffer = append(recycle.TakeBuffer(len(buffer)+max(getQuotedCapacity(text), len(buffer)/4)), buffer...)
		}
		output, length, index := buffer[:cap(buffer)], len(buffer), 0
		for ; index < len(text) && text[index] >= ' '; index++ {
			character := text[index]
			output[length] = '\\'
			length += int(backslashCounts[character]) + 1
			output[length-1] = character
		}
		switch buffer = output[:length]; {
		case index == len(text):
			return append(buffer, '"')
		case text[index] == '\n':
			buffer = append(buffer, '\\', 'n')
		default:
			buffer = append(buffer, '\\', 'u', '0', '0', hexDigits[text[index]>>4], hexDigits[text[index]&0xf])
		}
		text = text[index+1:]
	}
}
