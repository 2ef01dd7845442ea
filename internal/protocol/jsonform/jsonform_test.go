package jsonform

import (
	"bytes"
	"encoding/json"
	"errors"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/fourwinds-freight/rootdiff/client"
)

func TestRecordsSurviveARoundTrip(t *testing.T) {
	generator := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Map(rapid.String(), func(text string) []byte { return []byte(text) }))
	rapid.Check(t, func(t *rapid.T) {
		expectedKey, expectedValue := generator.Draw(t, "key"), generator.Draw(t, "value")
		encoded := AppendRecord(nil, expectedKey, expectedValue, false)
		require.NotContains(t, string(encoded), "\n")
		var record Record
		require.NoError(t, json.Unmarshal(encoded, &record))
		key, keyErr := record.GetKey()
		value, valueErr := record.GetValue()
		require.NoError(t, errors.Join(keyErr, valueErr))
		require.Equal(t, []string{string(expectedKey), string(expectedValue)}, []string{string(key), string(value)})
	})
}

func TestChangesHaveOnlyTheRequestedValues(t *testing.T) {
	update := client.Change{Kind: client.ChangeUpdate, Key: []byte("k"), OldValue: []byte{0xff}, Depth: 2}
	for expected, actual := range map[string][]byte{
		`{"kind":"update","key":"k","value":"","depth":2}`:                           AppendChange(nil, &update, Fields{}),
		`{"kind":"update","key":"k","value":"","old_value_base64":"/w==","depth":2}`: AppendChange(nil, &update, Fields{OldValues: true}),
		`{"shard":3,"kind":"update","key":"k","depth":2,"version":9}`:                AppendBatchChange(nil, &client.Batch{Shard: 3, Version: 9}, &update, Fields{KeysOnly: true}),
		`{"kind":"delete","key":"k"}`:                                                AppendChange(nil, &client.Change{Kind: client.ChangeDelete, Key: []byte("k")}, Fields{}),
		`{"kind":"add","key":"k","value":""}`:                                        AppendChange(nil, &client.Change{Kind: client.ChangeAdd, Key: []byte("k")}, Fields{OldValues: true}),
	} {
		require.Equal(t, expected, string(actual))
	}
}

func TestTextRefusesWhatWouldBeReplaced(t *testing.T) {
	var text Text
	for _, encoded := range []string{"\"\xff\"", `"\ud800"`, `"\\ufffd\udc80"`} {
		require.Error(t, json.Unmarshal([]byte(encoded), &text), encoded)
	}
	for _, encoded := range []string{`"\uFFFD"`, "\"\ufffd\"", `"\ud83d\ude00"`} {
		require.NoError(t, json.Unmarshal([]byte(encoded), &text), encoded)
	}
}

func TestEveryByteSurvivesAtEveryOffset(t *testing.T) {
	for length := 1; length <= 25; length++ {
		for offset := range length {
			for character := range 256 {
				expected := bytes.Repeat([]byte("a"), length)
				expected[offset] = byte(character)
				var record Record
				require.NoError(t, json.Unmarshal(AppendRecord(nil, []byte("k"), expected, false), &record))
				actual, err := record.GetValue()
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
		}
	}
}

func BenchmarkAppendChange(b *testing.B) {
	for name, value := range map[string]string{"Plain": "0123456789abcdef", "JSON": strings.Repeat(`{"status":"in_transit","weight_grams":1250}`, 6)} {
		b.Run(name, func(b *testing.B) {
			change := client.Change{Kind: client.ChangeAdd, Key: []byte("{large}/000000001"), Value: []byte(value)}
			var buffer []byte
			for b.Loop() {
				buffer = AppendChange(buffer[:0], &change, Fields{})
			}
		})
	}
}

func TestValueOfControlCharactersIsQuotedInOneAllocation(t *testing.T) {
	text := string(make([]byte, 1<<20))
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A sync.Pool allocates after each collection.
	// The opening quote is the other one.
	require.LessOrEqual(t, testing.AllocsPerRun(3, func() { AppendString(nil, text) }), 2.0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	quoted := AppendString(nil, text)
	runtime.ReadMemStats(&after)
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), len(quoted)*5/4)
}
