package jsonform

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzParseWrites compares what is accepted with encoding/json.
func FuzzParseWrites(f *testing.F) {
	f.Add(`{"writes": [{"kind": "put", "key": "a\u00e9\n", "value_base64": "AP8=", "idempotency_key": "1", "depth": 2}, 7, {"kind": "delete", "Key": "b", "value": null}]}`)
	f.Add(`{"writes": [{"operations": [{"kind": "check", "key_base64": "/w==", "if_absent": true}, {"kind": "put", "key": "\ud83d\ude00", "value": "\"\\"}]}]}`)
	f.Fuzz(func(t *testing.T, body string) {
		writes, refusals, err := ParseWrites([]byte(body))
		if err != nil {
			return
		}
		var expected struct{ Writes []json.RawMessage }
		require.NoError(t, json.Unmarshal([]byte(body), &expected))
		require.Len(t, writes, len(expected.Writes))
		for index, write := range writes {
			if refusals[index] != nil {
				require.Empty(t, write.Operations)
				continue
			}
			var decoded struct {
				Record
				Operations     []Record
				IdempotencyKey string `json:"idempotency_key"`
			}
			require.NoError(t, json.Unmarshal(expected.Writes[index], &decoded))
			if decoded.Operations == nil {
				decoded.Operations = []Record{decoded.Record}
			}
			require.Equal(t, []any{decoded.IdempotencyKey, len(decoded.Operations)}, []any{write.IdempotencyKey, len(write.Operations)})
			for index, record := range decoded.Operations {
				key, err := record.GetKey()
				require.NoError(t, err)
				value, _ := record.GetValue() // Only a put has one.
				require.Equal(t, []string{string(key), string(value)}, []string{string(write.Operations[index].Key), string(write.Operations[index].Value)})
			}
		}
	})
}

func BenchmarkParseWrites(b *testing.B) {
	const writeCount = 10_000
	value, _ := json.Marshal(`{"status":"in-customs","depot":"rotterdam","dock":17,"destination":"Oslo","weight_grams":12840,"updated_at":"2027-01-10T08:00:00Z","scanner":"RTM-0042","route":["HAM","RTM","OSL"]}`)
	writes := make([]string, writeCount)
	for index := range writes {
		writes[index] = fmt.Sprintf(`{"kind":"put","key":"parcels/FW%010d","value":%s,"idempotency_key":"b1QyXk0mN3pLr8Tz%x"}`, index, value, index)
	}
	body := []byte(`{"writes":[` + strings.Join(writes, ",") + `]}`)
	b.SetBytes(int64(len(body)))
	for b.Loop() {
		_, _, err := ParseWrites(body)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*writeCount), "ns/write")
}
