package recordfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const unquotedTSV = "id\tnote\nFW1\t\"Fragile\nFW2\tx\nFW3\t24\"\nFW4\t\"y\"\n"

func TestTextThatToolsAddIsRefused(t *testing.T) {
	for name, test := range map[string]struct{ text, expected string }{
		"pandas index":         {",id,depot\n0,FW1,oslo\n", `line 2: field 1 ("0") is in a column without a name`},
		"R row names":          {"\"\",\"id\"\n\"1\",\"FW1\"\n", `line 2: field 1 ("1") is in a column without a name`},
		"sqlcmd":               {"id,depot\r\n--,-----\r\nFW1,oslo\r\n", `line 2: "--,-----" is a rule`},
		"Markdown":             {"| id | depot |\n|:-|-:|\n| FW1 | oslo |\n", "line 2: \"|:-|-:|\" is a rule"},
		"psql":                 {" id  | depot \n-----+-------\n FW1 | oslo\n(1 row)\n", "line 2: \"-----+-------\" is a rule"},
		"psql, Unicode":        {" id  \n─────\n FW1\n", "line 2: \"─────\" is a rule"},
		"sqlite3 -table":       {"+-----+\n| id  |\n+-----+\n| FW1 |\n+-----+\n", "line 3: \"+-----+\" is a rule"},
		"psql -A":              {"id|depot\nFW1|oslo\n(1 row)\n", `line 3: "(1 row)" is a footer`},
		"psql -A, one column":  {"id\nFW1\nFW2\n(2 rows)\n", `line 4: "(2 rows)" is a footer`},
		"sqlcmd, one column":   {"id\nFW1\n\n(1 row(s) affected)\n", `line 4: "(1 row(s) affected)" is a footer`},
		"psql command tag":     {"id,depot\nFW1,oslo\nCOMMIT\n", `line 3: the row has 1 fields separated by ',', expected 2: "COMMIT"`},
		"0x1A in the last row": {"id,depot\r\nFW1,oslo\x1a", "line 2: field 2 contains the end-of-file mark"},
		"0x1A after it":        {"id,depot\r\nFW1,oslo\r\n\x1a", "line 3: field 1 contains the end-of-file mark"},
		"NUL padding":          {"id,depot\nFW1,oslo\x00\x00", "line 2: field 2 contains a NUL byte"},
		"sqlite3 -tabs":        {unquotedTSV, "line 2: field 2 (\"Fragile\\nFW2\\tx\\nFW3\\t24\") starts with a quote that ends 2 lines later"},
		"sqlite3 -list":        {strings.ReplaceAll(unquotedTSV, "\t", "|"), "pass --quotes none"},
		"quote in one column":  {"id\n\"FW1\nFW2\nFW3\"\n", "pass --quotes none"},
		"quote in two columns": {"id\tnote\nFW1\t\"Fragile\n24\"\t\n", "starts with a quote that ends 1 lines later"},
		"unclosed quote":       {"id\tnote\nFW1\t\"Fragile\nFW2\tx\n", "pass --quotes none"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := readEntries(strings.NewReader(test.text), Options{KeyTemplate: "${id}"})
			require.ErrorIs(t, err, apierror.InvalidArgument)
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestDataThatResemblesAddedTextIsStored(t *testing.T) {
	require.Equal(t, []record{{"--", "--"}, {"---", "---"}, {"(2 rows)", "\x00\x1a"}, {"a", "01\x1d21"}},
		readRecords(t, "key,value\n\"--\",--\n---,---\n(2 rows),\"\x00\x1a\"\na,01\x1d21\n", Options{}))
	require.Equal(t, []record{{":--", ""}}, readRecords(t, string(CSV.AppendRecord(CSV.AppendHeader(nil), []byte(":--"), nil)), Options{}))
	require.Equal(t, []record{{"(2 rows)", `{"id":"(2 rows)"}`}}, readRecords(t, "id\n\"(2 rows)\"\n", Options{KeyTemplate: "${id}"}))
	require.Equal(t, []record{{"a", "two\nlines"}, {"b", "one\ttab"}}, readRecords(t, "key\tvalue\na\t\"two\nlines\"\nb\t\"one\ttab\"\n", Options{}))
}

func TestQuotesOptionSelectsTheRows(t *testing.T) {
	text := strings.Replace(unquotedTSV, "id\tnote", "key\tvalue", 1)
	require.Equal(t, []record{{"FW1", "Fragile\nFW2\tx\nFW3\t24"}, {"FW4", "y"}}, readRecords(t, text, Options{Quotes: QuotesCSV}))
	for _, lineBreak := range []string{"\n", "\r\n", "\r", "\r\r\n", "\n\n"} {
		require.Equal(t, []record{{"FW1", `"Fragile`}, {"FW2", "x"}, {"FW3", `24"`}, {"FW4", `"y"`}},
			readRecords(t, strings.ReplaceAll(text, "\n", lineBreak), Options{Quotes: QuotesNone}), "%q", lineBreak)
	}
}

func TestUnquotedRowsSpanChunks(t *testing.T) {
	const recordCount = 60_000
	text := []byte("key\tvalue\n")
	for index := range recordCount {
		text = fmt.Appendf(text, "%d\t\"text\n", index)
	}
	entries, err := readEntries(strings.NewReader(string(text)+"short"), Options{Quotes: QuotesNone})
	require.ErrorContains(t, err, fmt.Sprintf("line %d: the row has 1 fields", recordCount+2))
	require.Len(t, entries, recordCount)
	for index, entry := range entries {
		require.Equal(t, Entry{Line: int64(index + 2), Key: fmt.Append(nil, index), Value: []byte(`"text`)}, entry)
	}
}

func TestFirstRemovedQuotesOfAnUnquotedLayoutAreReported(t *testing.T) {
	const notice = `line 3: reading "\"y\"" without its quotes, and so every later quoted field; pass --quotes none if the quotes are text, or else --quotes csv`
	for _, test := range []struct {
		text     string
		quotes   Quotes
		expected []string
	}{
		{"id\tnote\nFW1\t24\"\nFW2\t\"y\"\n" + strings.Repeat("FW3\t\"z\"\n", chunkBytes/4), QuotesAuto, []string{notice}},
		{"id|note\nFW1|x\nFW2|\"y\"", QuotesAuto, []string{notice}},
		{"id\nFW1\n\"y\"\n", QuotesAuto, []string{notice}},
		{"id\tnote\nFW1\t24\"\n", QuotesAuto, nil},
		{"id,note\nFW1,\"y\"\n", QuotesAuto, nil},
		{"id\tnote\nFW1\t\"y\"\n", QuotesCSV, nil},
		{"id\tnote\nFW1\t\"y\"\n", QuotesNone, nil},
	} {
		var notices []string
		readRecords(t, test.text, Options{KeyTemplate: "${id}", Quotes: test.quotes, OnNotice: func(message string) { notices = append(notices, message) }})
		require.Equal(t, test.expected, notices, "%.40q", test.text)
	}
}

// TestUnquotedTableIsReadExactlyOrReported covers the output of tools that never quote a field.
func TestUnquotedTableIsReadExactlyOrReported(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		cell := rapid.SampledFrom([]string{"", "a", `"`, `""`, `"a`, `a"`, `"a"`, `a"a`})
		names := []string{"id", "note", "depot"}[:rapid.IntRange(1, 3).Draw(t, "column count")]
		delimiter := rapid.SampledFrom([]string{"\t", "|"}).Draw(t, "delimiter")
		text := strings.Join(names, delimiter) + "\n"
		for _, row := range rapid.SliceOfN(rapid.SliceOfN(cell, len(names), len(names)), 1, 4).Draw(t, "rows") {
			text += strings.Join(row, delimiter) + "\n"
		}
		expected, err := readEntries(strings.NewReader(text), Options{KeyTemplate: "${id}", Quotes: QuotesNone})
		if err != nil {
			return
		}
		var notice string
		actual, err := readEntries(strings.NewReader(text), Options{KeyTemplate: "${id}", OnNotice: func(message string) { notice = message }})
		switch {
		case err != nil:
			require.Contains(t, notice+err.Error(), "--quotes none")
		case notice == "":
			require.Equal(t, expected, actual)
		}
	})
}
