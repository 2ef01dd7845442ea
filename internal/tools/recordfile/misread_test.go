package recordfile

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

func TestLineEndingsAndMarksAreNotStored(t *testing.T) {
	expected := []record{{"A7", `{"id":"A7","dock":"north"}`}, {"B8", `{"id":"B8","dock":"south"}`}}
	for name, text := range map[string]string{
		"CR CR LF":              "id,dock\r\r\nA7,north\r\r\nB8,south\r\r\n",
		"CR CR LF after quotes": "\"id\",\"dock\"\r\r\n\"A7\",\"north\"\r\r\n\"B8\",\"south\"\r\r\n",
		"CR and then CRLF":      "id,dock\rA7,north\r\n\"B8\",south\r\n",
		"marks before rows":     "id,dock\n\ufeffA7,north\n\ufeff\"B8\",south\n",
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, expected, readRecords(t, text, Options{KeyTemplate: "${id}"})) })
	}
	require.Equal(t, []record{{"a", "b"}, {"c", "d\r\r\n\ufeff"}}, readRecords(t, "key,value\na,b\r\r\nc,\"d\r\r\n\ufeff\"\r\r\n", Options{}))
}

func TestNamesAreStoredAsWritten(t *testing.T) {
	for text, expected := range map[string]string{
		"id,\"Length\n(m)\"\r\nA7,12\r\n":   `{"id":"A7","Length\n(m)":"12"}`,
		"\"Net\r\nmass\",id\n12,A7\n":       `{"Net\u000d\nmass":"12","id":"A7"}`,
		"id,\"Fits 40\"\"\"\nA7,yes\n":      `{"id":"A7","Fits 40\"":"yes"}`,
		"id, dock, \" \"\nA7, north\n":      `{"id":"A7","dock":"north"}`,
		"id, \"city, port\", x\nA7, a, b":   `{"id":"A7","city, port":"a","x":"b"}`,
		"id,mw,MW\nA7,1,2\n":                `{"id":"A7","mw":"1","MW":"2"}`,
		"ID,id\n1,A7\n":                     `{"ID":"1","id":"A7"}`,
		`{"id":"A7","t":1,"T":2}`:           `{"id":"A7","t":1,"T":2}`,
		"\"Week 2\n,id\"\nid,x,y\nA7,1,2\n": `{"id":"A7","x":"1","y":"2"}`,
	} {
		t.Run(text, func(t *testing.T) {
			require.Equal(t, []record{{"A7", expected}}, readRecords(t, text, Options{KeyTemplate: "${id}"}))
		})
	}
}

func TestAmbiguousTablesAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"id,dock\nA7,north\n\ufeff\"id\",\"dock\"\nB8,south\n": "line 3: the row repeats the header",
		"id,dock\nA7,north\nid,dock,\nB8,south,\n":             "line 3: the row repeats the header",
		"id,dock\nA7,north\ndock,id\nsouth,B8\n":               "line 3: the row repeats the header",
		"id\n" + strings.Repeat("A7\n", 30) + "ID,\nB8,\n":     "line 32: the row repeats the header",
		"Id\nid;dock\nA7;north\n":                              "line 2: both this line and line 1 could be the CSV header",
		"Order:;id\nid;dock\nA7;north\n":                       "line 2: both this line and line 1 could be the CSV header",
		"parcel,country\nA7,ID\nB8,NO\n":                       `line 1: the CSV header ["parcel" "country"] has no column "id"`,
		"id,dock\nA7,north\rB8\n":                              "line 2: field 2 contains a line break outside quotes",
		"Id,ID\n1,2\n":                                         `line 1: the CSV header has the column "id" twice`,
		`{"id":"A7","t":1,"t":2}`:                              `field "t" appears twice`,
	} {
		t.Run(text, func(t *testing.T) {
			_, err := readEntries(strings.NewReader(text), Options{KeyTemplate: "${id}"})
			require.ErrorIs(t, err, apierror.InvalidArgument)
			require.ErrorContains(t, err, expected)
		})
	}
}

func TestHeaderLineResolvesAmbiguity(t *testing.T) {
	for _, title := range []string{"Id\n", "Order:;id\n"} {
		require.Equal(t, []record{{"A7", `{"id":"A7","dock":"north"}`}}, readRecords(t, title+"id;dock\nA7;north\n", Options{KeyTemplate: "${id}", HeaderLine: 2}))
	}
	require.Equal(t, []record{{"A7", `{"id":"A7","country":"ID"}`}}, readRecords(t, "id,country\nA7,ID\n", Options{KeyTemplate: "${id}", HeaderLine: 1}))
}

func TestUndecodableBytesAreRefused(t *testing.T) {
	complete := encodeUTF16(t, unicode.LittleEndian, unicode.UseBOM, "key,value\na,b")
	for name, test := range map[string]struct{ text, encoding string }{
		"UTF-8 as windows-1252": {"key,value\nÁ,b\n", "windows-1252"},
		"UTF-8 as shift_jis":    {"key,value\n汉,b\n", "shift_jis"},
		"JSON":                  {"\n" + `{"key":"Á","value":""}`, "windows-1252"},
		"half a UTF-16 unit":    {complete + "c", ""},
		"unpaired surrogate":    {complete + "\x00\xd8c\x00", ""},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := readEntries(strings.NewReader(test.text), Options{Encoding: test.encoding})
			require.ErrorIs(t, err, apierror.InvalidArgument)
			require.Regexp(t, "line 2: .* invalid in the file's encoding", err.Error())
		})
	}
	for _, endianness := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		require.Equal(t, []record{{"a", "\ufffd"}}, readRecords(t, encodeUTF16(t, endianness, unicode.UseBOM, "key,value\na,\ufffd\n"), Options{}))
	}
}

func TestStreamDeliversCompleteRecordsWhileIdle(t *testing.T) {
	for name, parts := range map[string][]string{
		"JSON Lines": {"\n \n", `{"key":"a",`, `"value":"b"}` + "\n" + `{"key":`},
		"JSON array": {`[{"key":"a",`, `"value":"b"},{"key":`},
		"CSV":        {"Title\nkey,val", "ue\r", "\na,b\r\nc,partial"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer := io.Pipe()
			defer reader.Close()
			go func() {
				for _, part := range parts {
					_, _ = io.WriteString(writer, part)
					time.Sleep(2 * idleInterval)
				}
			}()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			var records []record
			err := Read(ctx, reader, Options{IsStream: true}, func(entries []Entry) error {
				for _, entry := range entries {
					records = append(records, record{string(entry.Key), string(entry.Value)})
					cancel()
				}
				return nil
			})
			require.ErrorIs(t, err, context.Canceled)
			require.Equal(t, []record{{"a", "b"}}, records)
		})
	}
}

func TestArbitraryTablesAreReadOrRefused(t *testing.T) {
	fragments := []string{"id", "id,", "a", `"`, `""`, ",", ";", "\t", " ", "\u00a0", "\r", "\n", "\r\n", "\ufeff"}
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 1, 16).Draw(t, "text"), "")
		options := Options{KeyTemplate: "${id}", Spaces: rapid.SampledFrom([]Spaces{SpacesAuto, SpacesKeep, SpacesTrim}).Draw(t, "spaces")}
		options.Quotes = rapid.SampledFrom([]Quotes{QuotesAuto, QuotesCSV, QuotesNone}).Draw(t, "quotes")
		entries, err := readEntries(strings.NewReader(text), options)
		if err != nil {
			require.ErrorIs(t, err, apierror.InvalidArgument)
		}
		for _, entry := range entries {
			if !strings.Contains(text, `"`) {
				require.NotRegexp(t, `\\(u000d|n)`, string(entry.Value))
			}
		}
	})
}

func TestEditedExportIsNotMisread(t *testing.T) {
	require.Equal(t, []record{{"007", "12.5"}, {"b", "text"}, {"c", "'kept"}},
		readRecords(t, "key,value,escaped\n'007,'12.5,Key VALUE\nb,text,no\nc,'kept,key\n", Options{}))
	for text, expected := range map[string]string{
		"key,value,escaped\na,'12.5,value.\n":    `line 2: escaped has "value."`,
		"key,value,Value Base64\na,,JVBERv8=\n":  `line 1: the CSV header has the column "Value Base64"; rename it to "value_base64"`,
		"key,value,key-base64\n,text,JVBERv8=\n": `line 1: the CSV header has the column "key-base64"; rename it to "key_base64"`,
	} {
		t.Run(text, func(t *testing.T) {
			require.ErrorContains(t, Read(t.Context(), strings.NewReader(text), Options{}, func([]Entry) error { return nil }), expected)
		})
	}
}

func TestQuotedWhitespaceKeyIsNotAnEmptyRow(t *testing.T) {
	const emptyRows = "\n,\n,,\n\"\",\"\"\n \u00a0,\t\n  \n\"\",\" \"\n"
	for _, spaces := range []Spaces{Options{}.Spaces, SpacesKeep, SpacesTrim} {
		require.Equal(t, []record{{" ", ""}, {"\u00a0", " "}},
			readRecords(t, "key,value\n\" \",\"\"\n"+emptyRows+"\"\u00a0\",\" \"\n", Options{Spaces: spaces}))
	}
	require.Equal(t, []record{{"\t", ""}}, readRecords(t, "value,key\n\" \"\n,\"\t\"\n", Options{}))
	require.Equal(t, []record{{"a", ""}}, readRecords(t, "key_base64,value\n\" \",\nYQ==,\n", Options{}))
	require.Equal(t, []record{{"dock/ ", `{"id":" ","dock":""}`}}, readRecords(t, "id,dock\n\" \",\n"+emptyRows, Options{KeyTemplate: "dock/${id}"}))
}
