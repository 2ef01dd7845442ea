package recordfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// importedRecord also accepts a JSON value that is not a string, which stands for its own text.
type importedRecord struct {
	jsonform.Record
	AnyValue json.RawMessage `json:"value"`
}

func (r *importedRecord) decodeValue() ([]byte, error) {
	if len(r.AnyValue) > 0 && r.AnyValue[0] != '"' && string(r.AnyValue) != "null" && r.ValueBase64 == nil {
		var value bytes.Buffer
		err := json.Compact(&value, r.AnyValue)
		return value.Bytes(), cmp.Or(err, checkLine(r.AnyValue))
	}
	if len(r.AnyValue) > 0 {
		if err := json.Unmarshal(r.AnyValue, &r.Value); err != nil {
			return nil, cmp.Or(checkLine(r.AnyValue), err)
		}
	}
	return r.GetValue()
}

// DoneLine ends changes that have no cursor lines, such as those of another program.
const DoneLine = `{"done":true}`

// changeLine is a line of the output of diff or follow, or a record.
type changeLine struct {
	importedRecord
	changeFields
}

// changeFields is what a record lacks. The fields of type unusedField are only accepted.
type changeFields struct {
	Kind           string  `json:"kind"`
	Shard          *uint32 `json:"shard"`
	Cursor         string  `json:"cursor"`
	PreviousCursor *string `json:"previous_cursor"`
	Version        *uint64 `json:"version"`
	SnapshotBegin  bool    `json:"snapshot_begin"`
	ShardCount     uint32  `json:"shard_count"`
	Done           bool    `json:"done"`

	OldValue       unusedField `json:"old_value"`
	OldValueBase64 unusedField `json:"old_value_base64"`
	Depth          unusedField `json:"depth"`
	Expired        unusedField `json:"expired"`
	SnapshotEnd    unusedField `json:"snapshot_end"`
	CaughtUp       unusedField `json:"caught_up"`
	Epoch          unusedField `json:"epoch"`
	Generation     unusedField `json:"generation"`
	Root           unusedField `json:"root"`
}

type unusedField struct{}

func (*unusedField) UnmarshalJSON([]byte) error { return nil }

// lineDecoder decodes any line. One json.Decoder serves them all, so it is unusable after an error.
type lineDecoder struct {
	source   bytes.Reader
	decoder  *json.Decoder
	decoded  changeLine
	isStrict bool
}

func newLineDecoder(ignoreUnknownFields bool) *lineDecoder {
	d := &lineDecoder{isStrict: !ignoreUnknownFields}
	if d.decoder = json.NewDecoder(&d.source); d.isStrict {
		d.decoder.DisallowUnknownFields()
	}
	return d
}

func (d *lineDecoder) decodeObject(text []byte, target any) error {
	d.source.Reset(text)
	end := d.decoder.InputOffset() + int64(len(text))
	if err := d.decoder.Decode(target); err != nil {
		return err
	}
	if d.decoder.InputOffset() != end {
		return errors.New("text follows the object; expected one object per line")
	}
	return nil
}

// isChange reports whether text is a change or a cursor line. An object that only shares some of their fields is a bad record.
func isChange(text []byte) bool {
	if !bytes.Contains(text, []byte(`"kind"`)) && !bytes.Contains(text, []byte(`"cursor"`)) {
		return false
	}
	var fields struct{ Kind, Cursor any }
	_ = json.Unmarshal(text, &fields) // decodeObject reports what is wrong.
	cursor, _ := fields.Cursor.(string)
	_, cursorError := client.ParseCursor(client.Cursor(cursor))
	return fields.Kind == "add" || fields.Kind == "update" || fields.Kind == "delete" || cursorError == nil || wire.IsReceipt(cursor)
}

func (d *lineDecoder) decodeLine(text []byte, entry *Entry) error {
	d.decoded = changeLine{}
	var target any = &d.decoded
	if d.isStrict && !isChange(text) {
		target = &d.decoded.importedRecord
	}
	if err := d.decodeObject(text, target); err != nil {
		return explainJSONError(text, err)
	}
	if err := jsonform.CheckUniqueFields(text); err != nil {
		return err
	}
	entry.Shard, entry.Version, entry.PredatesVersions = d.decoded.Shard, 0, d.decoded.Shard != nil && d.decoded.Version == nil
	if d.decoded.Version != nil {
		entry.Version = *d.decoded.Version
	}
	return d.decoded.fillEntry(entry)
}

// newObjectDecoder returns a function that decodes one JSON object. It is unusable after an error.
func newObjectDecoder(options *Options) func(text []byte, entry *Entry) error {
	if options.template != nil {
		return options.template.decodeObject
	}
	return newLineDecoder(options.IgnoreUnknownFields).decodeLine
}

type jsonLinesSyntax struct{ options *Options }

func (jsonLinesSyntax) findBoundary(data []byte) int { return bytes.LastIndexByte(data, '\n') + 1 }

func (s jsonLinesSyntax) parseChunk(chunk []byte, firstLine int64) ([]Entry, error) {
	entries := make([]Entry, 0, countLines(chunk)+1)
	plain, decode := plainParser{decoded: make([]byte, 0, len(chunk))}, newObjectDecoder(s.options)
	line := firstLine - 1
	for text := range bytes.Lines(chunk) {
		line++
		text = bytes.TrimSpace(text)
		if len(text) == 0 {
			continue
		}
		entry := Entry{Line: line}
		var err error
		if key, value, isPlain := plain.parseLine(text); isPlain && s.options.template == nil {
			entry.Key, entry.Value, entry.IsChange = key, value, plain.hasKind
			err = validateEntry(&entry)
		} else if string(text) == DoneLine && s.options.template == nil {
			entry.Kind, entry.CursorLine = BatchEnd, &CursorLine{IsDone: true}
		} else {
			err = decode(text, &entry)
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
		beginsDiffSnapshot := c.Shard == nil && c.PreviousCursor != nil && *c.PreviousCursor == ""
		entry.CursorLine = &CursorLine{c.Cursor, c.PreviousCursor, c.SnapshotBegin || beginsDiffSnapshot, c.Done, c.ShardCount}
		if c.SnapshotBegin {
			entry.Kind, entry.Key, entry.Value = SnapshotBatchEnd, []byte(c.Cursor), []byte(*cmp.Or(c.PreviousCursor, new("")))
		}
		return nil
	}
	entry.Key, err = c.GetKey()
	if err != nil {
		return err
	}
	entry.IsChange = c.Kind != ""
	switch c.Kind {
	case "delete":
		if entry.Kind = Delete; len(c.AnyValue) > 0 || c.ValueBase64 != nil {
			return errors.New("the delete has a value, expected none")
		}
	case "", "add", "update":
		if c.Kind != "" && len(c.AnyValue) == 0 && c.ValueBase64 == nil {
			return fmt.Errorf(`the %s has no "value" or "value_base64", as in the output of --keys-only`, c.Kind)
		}
		entry.Value, err = c.decodeValue()
		if err != nil {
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
	case text[0] != '{':
		return fmt.Errorf(`found %.40q, expected an object such as {"key":"a","value":"b"}`, text)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return errors.New("the object does not end on its line: the file is truncated, or indented (convert it with: jq -c .)")
	case isTypeError:
		return fmt.Errorf("field %q is a JSON %s, expected a string", typeError.Field[strings.LastIndexByte(typeError.Field, '.')+1:], typeError.Value)
	case err != nil && strings.Contains(err.Error(), "unknown field"):
		return fmt.Errorf("%w; to store whole objects, pass --key-template 'PREFIX/${FIELD}'", err)
	}
	return err
}
