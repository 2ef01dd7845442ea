package recordfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/jsonform"
)

// changeLine is a line of the output of diff or follow, or a record.
type changeLine struct {
	jsonform.Record
	Kind          string  `json:"kind"`
	Shard         *uint32 `json:"shard"`
	Cursor        string  `json:"cursor"`
	SnapshotBegin bool    `json:"snapshot_begin"`
}

func parseJSONLines(chunk []byte, firstLine int64, allowChanges bool) ([]Entry, error) {
	entries := make([]Entry, 0, countLines(chunk)+1)
	// One decoder serves every line. It has consumed all earlier ones, since an error ends the chunk.
	var source bytes.Reader
	var decoded changeLine
	var target any = &decoded
	decoder := json.NewDecoder(&source)
	if !allowChanges {
		target = &decoded.Record
		decoder.DisallowUnknownFields()
	}
	line := firstLine - 1
	for text := range bytes.Lines(chunk) {
		line++
		if text = bytes.TrimSpace(text); len(text) == 0 {
			continue
		}
		source.Reset(text)
		decoded = changeLine{}
		end := decoder.InputOffset() + int64(len(text))
		err := decoder.Decode(target)
		if err == nil && decoder.InputOffset() != end {
			err = errors.New("text follows the object; expected one object per line")
		}
		entry := Entry{Line: line, Shard: decoded.Shard}
		if err != nil {
			err = explainJSONError(text, err)
		} else {
			err = decoded.fillEntry(&entry)
		}
		if err != nil {
			return entries, newLineError(line, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (c *changeLine) fillEntry(entry *Entry) (err error) {
	if c.Cursor != "" && c.Key == nil && c.KeyBase64 == nil {
		entry.Kind = BatchEnd
		if c.SnapshotBegin {
			entry.Kind = SnapshotBatchEnd
		}
		return nil
	}
	if entry.Key, err = c.GetKey(); err != nil {
		return err
	}
	switch c.Kind {
	case "delete":
		entry.Kind = Delete
	case "", "add", "update":
		if entry.Value, err = c.GetValue(); err != nil {
			return err
		}
	default:
		return fmt.Errorf(`"kind" is %q, expected add, update or delete`, c.Kind)
	}
	return validateEntry(entry)
}

func explainJSONError(text []byte, err error) error {
	if cause := checkLine(text); cause != nil {
		return cause
	}
	typeError, isTypeError := errors.AsType[*json.UnmarshalTypeError](err)
	switch {
	case text[0] == '[':
		return errors.New(`found a JSON array, expected one object per line; convert it with: jq -c '.[]'`)
	case text[0] != '{':
		return fmt.Errorf(`found %.40q, expected an object such as {"key":"a","value":"b"}`, text)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the object does not end on its line: the file is truncated, or indented (convert it with: jq -c .)")
	case isTypeError:
		return fmt.Errorf("field %q is a JSON %s, expected a string", typeError.Field[strings.LastIndexByte(typeError.Field, '.')+1:], typeError.Value)
	}
	return err
}
