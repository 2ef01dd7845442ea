package recordfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const parcelTemplate = "{${depot}}/${tracking_number}"

func TestTablesReadAsJSONObjects(t *testing.T) {
	const clean = "tracking_number,item,depot\n007,24\" monitor,Tromsø\nFW2,\"a\nb\",Oslo\n"
	const first, second = `{"tracking_number": "007", "item": "24\" monitor", "depot": "Tromsø"}`, `{"tracking_number":"FW2","item":"a\nb","depot":"Oslo"}`
	expected := []record{{"{Tromsø}/007", `{"tracking_number":"007","item":"24\" monitor","depot":"Tromsø"}`}, {"{Oslo}/FW2", second}}
	for name, text := range map[string]string{
		"clean":      clean,
		"semicolons": strings.ReplaceAll(clean, ",", ";"),
		"title":      "Parcels, week 2,,\n\n" + clean,
		"CR":         strings.ReplaceAll(strings.ReplaceAll(clean, "\n", "\r"), "a\rb", "a\nb"),
		"JSON Lines": first + "\n" + second,
		"JSON array": "[\n" + strings.ReplaceAll(first, ", ", ",\n  ") + "," + second + "]\n",
	} {
		require.Equal(t, expected, readRecords(t, text, Options{KeyTemplate: parcelTemplate}), name)
	}
	require.Equal(t, expected, readRecords(t, strings.ReplaceAll(clean, "ø", "\xf8"), Options{KeyTemplate: parcelTemplate, Encoding: "windows-1252"}))
	require.Equal(t, "p/12345678901234567890", readRecords(t, `{"id":12345678901234567890}`, Options{KeyTemplate: "p/${id}"})[0].key)
}

func TestIgnoredPartsAreReported(t *testing.T) {
	var notices []string
	records := readRecords(t, "Export\nkey,notes,value\na,b,c\n", Options{OnNotice: func(message string) { notices = append(notices, message) }})
	require.Equal(t, []record{{"a", "c"}}, records)
	require.Equal(t, []string{"ignoring 1 lines above the CSV header", `ignoring the column "notes"; --key-template stores every column`}, notices)
}

func TestJSONValuesStandForTheirText(t *testing.T) {
	const objects = `{"key":"a","value":{"b": [1, 2.50]}},{"key":"b","value":12.50},{"key":"c","value":"{ }"}`
	expected := []record{{"a", `{"b":[1,2.50]}`}, {"b", "12.50"}, {"c", "{ }"}}
	require.Equal(t, expected, readRecords(t, "["+objects+"]", Options{}))
	require.Equal(t, expected, readRecords(t, strings.ReplaceAll(objects, "},{", "}\n{"), Options{}))
}

func TestBareQuotesAndArraysSpanChunks(t *testing.T) {
	const recordCount = 40_000
	table, array := []byte("key,value\n"), []byte("[")
	for index := range recordCount {
		table = fmt.Appendf(table, "%d\",\"line\nbreak\"\n", index)
		array = fmt.Appendf(array, `{"key":"%d\"","value":"line\nbreak"},`, index)
	}
	array[len(array)-1] = ']'
	for _, text := range [][]byte{table, array} {
		records := readRecords(t, string(text), Options{})
		require.Len(t, records, recordCount)
		for index, actual := range records {
			require.Equal(t, record{fmt.Sprintf(`%d"`, index), "line\nbreak"}, actual)
		}
	}
}

func TestTableErrorsNameTheCause(t *testing.T) {
	for _, test := range []struct{ template, text, expected string }{
		{"parcels/", "id\n1\n", "single quotes"},
		{"${id}/${x", "id\n1\n", "single quotes"},
		{"${id}", "Title\nnumber,status\n1,a\n", `line 2: the CSV header ["number" "status"] has no column "id"`},
		{"${id}", "id,status\n,a\n", `line 2: the column "id", which --key-template names, is empty`},
		{"${id}", "id,status\n1\n", "line 2: the row has 1 fields"},
		{"${id}", `{"id":null}`, `line 1: the field "id"`},
		{"${id}", `[{"id":1},2]`, `array element 2: found "2"`},
		{"${id}", `[{"id":1}] x`, "invalid character 'x'"},
	} {
		_, err := readEntries(strings.NewReader(test.text), Options{KeyTemplate: test.template})
		require.ErrorIs(t, err, apierror.InvalidArgument, test.text)
		require.ErrorContains(t, err, test.expected)
	}
}
