package jsonform

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// Text is a JSON string that refuses invalid UTF-8 and unpaired surrogates, which encoding/json would
// silently replace with U+FFFD.
type Text string

// UnmarshalJSON implements json.Unmarshaler.
func (t *Text) UnmarshalJSON(data []byte) error {
	if err := json.Unmarshal(data, (*string)(t)); err != nil {
		return err
	}
	replacement := string(utf8.RuneError)
	decodedCount := strings.Count(string(*t), replacement)
	if decodedCount == 0 {
		return nil
	}
	escapes := bytes.ToLower(bytes.ReplaceAll(data, []byte(`\\`), []byte("__")))
	if decodedCount > bytes.Count(data, []byte(replacement))+bytes.Count(escapes, []byte(`\ufffd`)) {
		return errors.New("a string is not valid Unicode; use the field with the suffix _base64")
	}
	return nil
}

// Record decodes what AppendRecord wrote. It can be embedded in a larger object.
type Record struct {
	Key         *Text   `json:"key"`
	KeyBase64   *[]byte `json:"key_base64"`
	Value       *Text   `json:"value"`
	ValueBase64 *[]byte `json:"value_base64"`
}

// GetKey returns the key, or invalid_argument unless exactly one of its forms is set.
func (r *Record) GetKey() ([]byte, error) { return selectForm("key", r.Key, r.KeyBase64) }

// GetValue returns the value, or invalid_argument unless exactly one of its forms is set.
func (r *Record) GetValue() ([]byte, error) { return selectForm("value", r.Value, r.ValueBase64) }

// HasValue reports whether either form of the value is set.
func (r *Record) HasValue() bool { return r.Value != nil || r.ValueBase64 != nil }

func selectForm(name string, text *Text, binary *[]byte) ([]byte, error) {
	switch {
	case (text == nil) == (binary == nil):
		return nil, apierror.New(apierror.InvalidArgument, "expected exactly one of the fields %q and %q", name, name+"_base64")
	case text != nil:
		return []byte(*text), nil
	}
	return *binary, nil
}

// CheckUniqueFields refuses a valid JSON object that has a field twice, of which encoding/json would
// silently take the last. Like that package, it ignores the case of names.
func CheckUniqueFields(object []byte) error {
	return checkUniqueNames(object, func(name string) string { return strings.ToLower(strings.ToUpper(name)) })
}

// CheckUniqueKeys is CheckUniqueFields for an object that is decoded into a map, whose keys are case-sensitive.
func CheckUniqueKeys(object []byte) error {
	return checkUniqueNames(object, func(name string) string { return name })
}

func checkUniqueNames(object []byte, foldName func(string) string) error {
	decoder := json.NewDecoder(bytes.NewReader(object))
	if token, err := decoder.Token(); err != nil || token != json.Delim('{') {
		return err
	}
	isSeen := map[string]bool{}
	for value := (json.RawMessage{}); decoder.More(); {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		name, _ := token.(string)
		foldedName := foldName(name)
		if isSeen[foldedName] {
			return apierror.New(apierror.InvalidArgument, "field %q appears twice", name)
		}
		isSeen[foldedName] = true
		if err := decoder.Decode(&value); err != nil {
			return err
		}
	}
	return nil
}
