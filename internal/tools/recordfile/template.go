package recordfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
)

var columnReferencePattern = regexp.MustCompile(`\$\{([^{}]+)\}`)

// keyTemplate builds a key from the columns of a row. literals has one more element than columns.
type keyTemplate struct{ literals, columns []string }

func parseKeyTemplate(text string) (*keyTemplate, error) {
	template := &keyTemplate{literals: columnReferencePattern.Split(text, -1)}
	for _, match := range columnReferencePattern.FindAllStringSubmatch(text, -1) {
		template.columns = append(template.columns, match[1])
	}
	if len(template.columns) == 0 || strings.Contains(strings.Join(template.literals, " "), "${") {
		return nil, apierror.New(apierror.InvalidArgument, "--key-template is %q, expected text with one or more ${COLUMN}; enclose it in single quotes, or the shell expands it", text)
	}
	return template, nil
}

// buildKey takes the text of each column from getColumn.
func (t *keyTemplate) buildKey(getColumn func(index int) (string, error)) ([]byte, error) {
	key := []byte(t.literals[0])
	for index, name := range t.columns {
		text, err := getColumn(index)
		if err != nil {
			return nil, err
		}
		if text == "" {
			return nil, fmt.Errorf("the column %q, which --key-template names, is empty", name)
		}
		key = append(append(key, text...), t.literals[index+1]...)
	}
	return key, nil
}

// decodeObject stores a JSON object, without insignificant spaces, under the key that its fields give.
func (t *keyTemplate) decodeObject(text []byte, entry *Entry) (err error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(text, &fields); err != nil || fields == nil || !utf8.Valid(text) {
		return explainJSONError(text, err)
	}
	if err := jsonform.CheckUniqueKeys(text); err != nil {
		return err
	}
	entry.Key, err = t.buildKey(func(index int) (string, error) {
		var field any
		decoder := json.NewDecoder(bytes.NewReader(fields[t.columns[index]]))
		decoder.UseNumber()
		_ = decoder.Decode(&field) // An absent field stays nil.
		switch field := field.(type) {
		case string:
			// encoding/json would give all unpaired surrogates one key.
			if json.Unmarshal(fields[t.columns[index]], new(jsonform.Text)) != nil {
				return "", fmt.Errorf("the field %q, which --key-template names, is not valid Unicode", t.columns[index])
			}
			return field, nil
		case json.Number:
			return field.String(), nil
		}
		return "", fmt.Errorf("the field %q, which --key-template names, is absent or neither a string nor a number", t.columns[index])
	})
	if err != nil {
		return err
	}
	var value bytes.Buffer
	err = json.Compact(&value, text)
	entry.Value = value.Bytes()
	return errors.Join(err, validateEntry(entry))
}
