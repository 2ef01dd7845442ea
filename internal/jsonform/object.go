package jsonform

import (
	"encoding/base64"
	"encoding/hex"
	"strconv"
	"strings"
	"unicode/utf8"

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
	o = append(o.addName(name), '[')
	for index, value := range values {
		if index > 0 {
			o = append(o, ',')
		}
		o = strconv.AppendUint(o, uint64(value), 10)
	}
	return append(o, ']')
}

func (o object) addBool(name string, value bool) object {
	return strconv.AppendBool(o.addName(name), value)
}

func (o object) addHash(name string, hash tree.Hash) object {
	return append(hex.AppendEncode(append(o.addName(name), '"'), hash[:]), '"')
}

func (o object) addString(name, value string) object {
	return appendQuoted(o.addName(name), strings.ToValidUTF8(value, string(utf8.RuneError)))
}

func (o object) addBytes(name string, value []byte) object {
	if utf8.Valid(value) {
		return appendQuoted(o.addName(name), value)
	}
	return o.addBase64(name, value)
}

func (o object) addBase64(name string, value []byte) object {
	return append(base64.StdEncoding.AppendEncode(append(o.addName(name+"_base64"), '"'), value), '"')
}

// appendQuoted appends text, which must be UTF-8, as a JSON string.
func appendQuoted[Text string | []byte](buffer []byte, text Text) []byte {
	const hexDigits = "0123456789abcdef"
	buffer = append(buffer, '"')
	start := 0
	for index := range len(text) {
		character := text[index]
		if character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		buffer, start = append(buffer, text[start:index]...), index+1
		switch character {
		case '"', '\\':
			buffer = append(buffer, '\\', character)
		case '\n':
			buffer = append(buffer, '\\', 'n')
		default:
			buffer = append(buffer, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&0xf])
		}
	}
	return append(append(buffer, text[start:]...), '"')
}
