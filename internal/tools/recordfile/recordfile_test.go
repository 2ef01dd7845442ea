package recordfile

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

type record struct{ key, value string }

func readEntries(input io.Reader, options Options) (entries []Entry, err error) {
	err = Read(context.Background(), input, options, func(chunk []Entry) error {
		entries = append(entries, chunk...)
		return nil
	})
	return entries, err
}

func readRecords(t require.TestingT, text string, options Options) (records []record) {
	entries, err := readEntries(strings.NewReader(text), options)
	require.NoError(t, err)
	for _, entry := range entries {
		records = append(records, record{string(entry.Key), string(entry.Value)})
	}
	return records
}

func encodeUTF16(t *testing.T, endianness unicode.Endianness, policy unicode.BOMPolicy, text string) string {
	encoded, err := unicode.UTF16(endianness, policy).NewEncoder().String(text)
	require.NoError(t, err)
	return encoded
}

func TestSavedFormsReadLikeCleanFiles(t *testing.T) {
	const cleanCSV = "key,value\nZoë,\"a,\"\"b\"\"\"\nempty,\n"
	const cleanJSON = `{"key":"Zoë","value":"a,\"b\""}` + "\n" + `{"key":"empty","value":""}` + "\n"
	for name, text := range map[string]string{
		"csv":                   cleanCSV,
		"csv with BOM":          "\ufeff" + cleanCSV,
		"csv with CRLF":         strings.ReplaceAll(cleanCSV, "\n", "\r\n"),
		"csv without final LF":  strings.TrimSuffix(cleanCSV, "\n"),
		"csv with empty rows":   "\n,\n" + strings.ReplaceAll(cleanCSV, "\n", "\n\n , \n  \n"),
		"csv as UTF-16LE":       encodeUTF16(t, unicode.LittleEndian, unicode.UseBOM, cleanCSV),
		"semicolons":            "sep=;\nkey;value\nZoë;\"a,\"\"b\"\"\"\nempty;\n",
		"tabs":                  "key\tvalue\nZoë\t\"a,\"\"b\"\"\"\nempty\t\n",
		"header case and order": "\"Value\",\"KEY\"\n\"a,\"\"b\"\"\",Zoë\n,empty\n",
		"padded":                " key , value\n Zoë , \"a,\"\"b\"\"\"\nempty , \n",
		"empty last column":     "key,value,\nZoë,\"a,\"\"b\"\"\",\nempty,,\n",
		"base64 columns":        "key_base64,value_base64\nWm/Dqw==,YSwiYiI=\n'ZW1wdHk=,\n",
		"jsonl":                 cleanJSON,
		"jsonl with BOM":        "\ufeff\r\n" + strings.ReplaceAll(cleanJSON, "\n", " \r\n\r\n"),
		"jsonl as UTF-16BE":     encodeUTF16(t, unicode.BigEndian, unicode.UseBOM, cleanJSON),
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, []record{{"Zoë", `a,"b"`}, {"empty", ""}}, readRecords(t, text, Options{}))
		})
	}
}

func TestSpacesAroundFields(t *testing.T) {
	require.Equal(t, []record{{"a", " b "}}, readRecords(t, "key,value\na,\" b \"\n", Options{}))
	require.Equal(t, []record{{"a ", " b"}}, readRecords(t, "key, value\na , b\n", Options{Spaces: SpacesKeep}))
	require.Equal(t, []record{{"a", "b"}, {"c", " d"}}, readRecords(t, "key,value\na , b\nc, \" d\"\n", Options{Spaces: SpacesTrim}))
}

func TestQuotedCSVFieldsKeepEveryByte(t *testing.T) {
	fragments := []string{"a", `"`, ",", " ", "\r", "\n", "\r\n"}
	rapid.Check(t, func(t *rapid.T) {
		drawField := func() string {
			return strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), 0, 5).Draw(t, "field"), "")
		}
		quoteField := func(field string) string { return `"` + strings.ReplaceAll(field, `"`, `""`) + `"` }
		lineBreak := rapid.SampledFrom([]string{"\n", "\r\n"}).Draw(t, "lineBreak")
		text, expected := "key,value"+lineBreak, make([]record, 10)
		for index := range expected {
			expected[index] = record{drawField() + "k", drawField()}
			text += quoteField(expected[index].key) + "," + quoteField(expected[index].value) + lineBreak
		}
		require.Equal(t, expected, readRecords(t, text, Options{}))
	})
}

func TestErrorsNameLineAndCause(t *testing.T) {
	const first = `{"key":"a","value":"b"}` + "\n"
	for _, test := range []struct{ text, expected string }{
		{"a,b\n", `line 1: the CSV header has no column "key" or "key_base64", but ["a" "b"]`},
		{"\nkey\na\n", `line 2: the CSV header has no column "value"`},
		{"key,value,Key\n", `line 1: the CSV header has the column "key" twice`},
		{encodeUTF16(t, unicode.LittleEndian, unicode.IgnoreBOM, "key,value\n"), "is not UTF-8 text"},
		{"key,value\na,Zo\xeb\n", `line 2: "Zo\xeb" is not UTF-8 text`},
		{"key,value\na,\"b\nc\"\nd\n", "line 4: the row has 1 fields"},
		{"key,value\na,1,5\n", `line 2: field 3 ("5") has no column`},
		{"key,value\na,\"5\" pipe\nb,c\n", `line 2: extraneous or missing "`},
		{"key,value\na,\"b\nc,d\n", `line 2: extraneous or missing "`},
		{"key,value\na, b\n", `line 2: value " b" has spaces around it`},
		{"key,value\n,b\n", "line 2: key is empty"},
		{"key,value\na,b\n\ufeffKey,Value\n", "line 3: the row repeats the header"},
		{"key,value,value_base64\na,b,Yg==\n", "line 2: both value and value_base64"},
		{"key,value_base64\na,!\n", "line 2: value_base64: illegal base64"},
		{"[\n" + first, "array element 2: the array does not end"},
		{first + `{"key":"a","val`, "line 2: the object does not end on its line"},
		{first + `{"key":"a","value":"b"}{"key":"c","value":"d"}`, "line 2: text follows the object"},
		{first + "null", `line 2: expected exactly one of the fields "key"`},
		{first + `{"key":"a"}`, `line 2: expected exactly one of the fields "value"`},
		{first + `{"key":{"b":1},"value":"a"}`, `line 2: field "key" is a JSON object, expected a string`},
		{first + `{"key":"a","value":null}`, `line 2: expected exactly one of the fields "value"`},
		{first + `{"kind":"parcel","key":"a","value":"b"}`, `line 2: json: unknown field "kind"`},
		{first + `{"key":"a","value":"b","version":2}`, `line 2: json: unknown field "version"`},
		{first + `{"cursor":"page-2"}`, `line 2: json: unknown field "cursor"`},
		{first + `{"kind":"delete","key":"a","reason":"b"}`, `line 2: json: unknown field "reason"`},
		{first + `{"kind":"delete","key":"a","value":"b"}`, `line 2: the delete has a value`},
		{first + `{"kind":"add","key":"a"}`, `--keys-only`},
		{first + `{"key":"a","value":"b","value":"c"}`, `field "value" appears twice`},
		{first + `{"key":"","value":"b","\u004bey":"c"}`, `field "Key" appears twice`},
		{first + `{"key":"a","value":"\ud800"}`, "line 2: a string is not valid Unicode"},
		{first + "{\"key\":\"\xeb\",\"value\":\"\"}", "is not UTF-8 text"},
	} {
		_, err := readEntries(strings.NewReader(test.text), Options{})
		require.ErrorIs(t, err, apierror.InvalidArgument, test.text)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestLimits(t *testing.T) {
	largest := record{strings.Repeat("\x01", wire.MaxKeyBytes), strings.Repeat("\x01", wire.MaxValueBytes)}
	for _, format := range []Format{JSONLines, CSV} {
		text := format.AppendRecord(format.AppendHeader(nil), []byte(largest.key), []byte(largest.value))
		require.True(t, largest == readRecords(t, string(text), Options{})[0])
		_, err := readEntries(bytes.NewReader(format.AppendRecord(text, []byte("a"), []byte(largest.value+"b"))), Options{})
		require.ErrorIs(t, err, apierror.TooLarge)
	}
	_, err := readEntries(strings.NewReader("{"+strings.Repeat("a", 2*maxRecordBytes)), Options{})
	require.ErrorIs(t, err, apierror.TooLarge)
}

func TestChunksKeepOrderAndLineNumbers(t *testing.T) {
	const recordCount = 40_000
	text := []byte("key,value\n")
	for index := range recordCount {
		text = fmt.Appendf(text, "k%d,\"\"\"first\"\"\nsecond\n%d\"\n", index, index)
	}
	require.Greater(t, len(text), 4*chunkBytes)
	entries, err := readEntries(bytes.NewReader(append(text, "bad\nlater,line\n"...)), Options{})
	require.ErrorContains(t, err, fmt.Sprintf("line %d: ", 2+3*recordCount))
	require.Len(t, entries, recordCount)
	for index, entry := range entries {
		require.Equal(t, fmt.Sprintf("\"first\"\nsecond\n%d", index), string(entry.Value))
		require.Equal(t, int64(2+3*index), entry.Line)
	}
}

func TestReadErrorIsNotEndOfFile(t *testing.T) {
	expected := errors.New("input/output error")
	entries, err := readEntries(io.MultiReader(strings.NewReader("key,value\na,trunc"), iotest.ErrReader(expected)), Options{})
	require.ErrorIs(t, err, expected)
	require.Empty(t, entries)
}

func TestWrittenRecordsReadBackExactly(t *testing.T) {
	fragments := []string{"a", "key", "value", "0", "E", "=", "-", "'", `"`, ",", ";", " ", "\t", "\r", "\n", "\x00", "\xff", "\xfb", "é", "\ufeff", "\ufffd", "\u00a0", `\`}
	rapid.Check(t, func(t *rapid.T) {
		drawField := func(minimumLength int) string {
			return strings.Join(rapid.SliceOfN(rapid.SampledFrom(fragments), minimumLength, 4).Draw(t, "field"), "")
		}
		format := rapid.SampledFrom([]Format{JSONLines, CSV}).Draw(t, "format")
		text, expected := format.AppendHeader(nil), make([]record, 50)
		for index := range expected {
			expected[index] = record{drawField(1), drawField(0)}
			text = format.AppendRecord(text, []byte(expected[index].key), []byte(expected[index].value))
		}
		require.Equal(t, expected, readRecords(t, string(text), Options{}))
	})
}

func TestExportedCSVHasOnlyTextCells(t *testing.T) {
	writeRow := func(value string) []string {
		row, err := csv.NewReader(bytes.NewReader(CSV.AppendRecord(nil, []byte("k"), []byte(value)))).Read()
		require.NoError(t, err)
		return row
	}
	for _, value := range []string{"=1+1", "+47 22 33 44 55", "-a", "@SUM(A1)", "＝1", "#N/A", "007", "12.5", "1E5", "2026-03-04", "MAR1", "3 pm", "$5", "(5)", "TRUE"} {
		require.Equal(t, []string{"k", "'" + value, "", "", "value"}, writeRow(value))
	}
	for _, value := range []string{"\t=1", "\r=1", " =1", "a;=1+1", "=1;=2", "a\n=1", "'a", "\xfb\xef\xbe", "\xd7\x6d\xf8"} {
		row := writeRow(value)
		require.Empty(t, row[1], value)
		require.Regexp(t, `^('|[0-9/]*[A-Za-z=])`, row[3], value)
	}
	for _, value := range []string{"parcels/FW1", "7f3a-b2", "Zoë", `{"a":-1,"b":"x;y"}`, "dock 4", "May"} {
		require.Equal(t, []string{"k", value, "", "", ""}, writeRow(value))
	}
}

func FuzzPlainParserAgreesWithDecoder(f *testing.F) {
	for _, value := range []string{"", `\"\\\/\b\f\n\r\t`, `\u0041`, `\x`, `\`, "\t", "\xff", "\xc3\\n\xa9", "é\x7f", `","value":"`, `"} `} {
		f.Add([]byte(`{"key": "k", "value":"` + value + `"}`))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		key, value, isPlain := new(plainParser).parseLine(text)
		if !isPlain || validateEntry(&Entry{Key: key, Value: value}) != nil {
			return
		}
		var expected Entry
		require.NoError(t, newLineDecoder(false).decodeLine(text, &expected))
		require.Equal(t, record{string(expected.Key), string(expected.Value)}, record{string(key), string(value)})
	})
}

func BenchmarkRead(b *testing.B) {
	value := []byte(strings.Repeat(`"field":"some text here",`, 10))
	for _, format := range []Format{JSONLines, CSV} {
		const recordCount = 20_000
		text := format.AppendHeader(nil)
		for index := range recordCount {
			text = format.AppendRecord(text, fmt.Appendf(nil, "parcels/FW%012d", index), value)
		}
		b.Run(string(format), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, Read(b.Context(), bytes.NewReader(text), Options{}, func([]Entry) error { return nil }))
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
		})
	}
}
