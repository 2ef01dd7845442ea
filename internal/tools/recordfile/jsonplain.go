package recordfile

import (
	"bytes"
	"unicode/utf8"
)

// unescaped maps the character after a backslash to what it stands for; 0 for the others, \u included.
var unescaped = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// plainParser parses the usual line, {"key":"...","value":"..."} without \u escapes, several times
// faster than encoding/json. It leaves every other line, and every error, to that.
type plainParser struct {
	// decoded holds the keys and values of all lines so far.
	decoded []byte
	rest    []byte
	// hasKind describes the last line.
	hasKind bool
}

func (p *plainParser) parseLine(text []byte) (key, value []byte, ok bool) {
	p.rest, p.hasKind = text, false
	if !p.skipTokens("{") {
		return nil, nil, false
	}
	for _, kind := range [...]string{`"kind":"add",`, `"kind":"update",`} { // as diff prints it
		if rest, found := bytes.CutPrefix(p.rest, []byte(kind)); found {
			p.rest, p.hasKind = rest, true
			break
		}
	}
	if !p.skipTokens(`"key"`, ":", `"`) {
		return nil, nil, false
	}
	key, ok = p.readString()
	if !ok || !p.skipTokens(",", `"value"`, ":", `"`) {
		return nil, nil, false
	}
	value, ok = p.readString()
	return key, value, ok && p.skipTokens("}") && len(p.rest) == 0 && utf8.Valid(text)
}

func (p *plainParser) skipTokens(tokens ...string) (found bool) {
	for _, token := range tokens {
		p.rest, found = bytes.CutPrefix(bytes.TrimLeft(p.rest, " "), []byte(token))
		if !found {
			return false
		}
	}
	return true
}

// readString consumes a string whose opening quote is consumed.
func (p *plainParser) readString() (content []byte, ok bool) {
	text, decoded := p.rest, p.decoded
	for index := 0; index < len(text) && text[index] >= ' '; index++ {
		character := text[index]
		if character == '"' {
			content = decoded[len(p.decoded):len(decoded):len(decoded)]
			p.rest, p.decoded = text[index+1:], decoded
			return content, true
		}
		if character == '\\' {
			index++
			if index == len(text) || unescaped[text[index]] == 0 {
				break
			}
			character = unescaped[text[index]]
		}
		decoded = append(decoded, character)
	}
	return nil, false
}
