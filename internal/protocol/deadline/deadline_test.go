package deadline

import (
	"encoding/json"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

var testTime = time.Unix(1_800_000_000, 0) // 2027-01-15T08:00:00Z

var statusesByValue = map[string]Status{
	`{"at":1800000000}`:   Due,
	`{"at":1.7e9}`:        Due,
	`{"at":"1799999999"}`: Due,
	` { "a" : [1, {"at":0}] , "at" : 1799999999.5 } `:       Due,
	`{"a":"\\","\u0061t":"2027-01-15T08:59:00\u002b01:00"}`: Due,
	`{"at":1800000000.5}`:                                   Pending,
	`{"at":"2027-01-15T08:00:00.001Z"}`:                     Pending,
	`{"at":"2027-01-15T07:30:00-01:00"}`:                    Pending,
	`{"at":null}`:                                           None,
	`{"At":1799999999}`:                                     None,
	`{"a":{"at":1799999999}}`:                               None,
	`{"a":"\",\"at\":1799999999,\"b\":\""}`:                 None,
	`[{"at":1799999999}]`:                                   None,
	``:                                                      None,
	`{"at":0}`:                                              Invalid,
	`{"at":3600}`:                                           Invalid,
	`{"at":-1}`:                                             Invalid,
	`{"at":1799999999000}`:                                  Invalid,
	`{"at":1e999}`:                                          Invalid,
	`{"at":"0001-01-01T00:00:00Z"}`:                         Invalid,
	`{"at":"2027-01-01"}`:                                   Invalid,
	`{"at":"2027-01-01T00:00:00"}`:                          Invalid,
	`{"at":""}`:                                             Invalid,
	`{"at":true}`:                                           Invalid,
	`{"at":[1799999999]}`:                                   Invalid,
	`{"at":1799999999,"at":null}`:                           Invalid,
	`{"at":1799999999,"a":`:                                 Invalid,
	`{"at":1799999999} {}`:                                  Invalid,
	`{"at":"`:                                               Invalid,
}

func TestEvaluate(t *testing.T) {
	for value, expected := range statusesByValue {
		actual, _ := Evaluate([]byte(value), "at", testTime)
		require.Equal(t, expected, actual, value)
	}
}

func FuzzFieldEqualsThatOfTheStandardDecoder(f *testing.F) {
	for value := range statusesByValue {
		f.Add([]byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		status, _ := Evaluate(value, "at", testTime)
		var fields map[string]json.RawMessage
		if err := json.Unmarshal(value, &fields); err != nil {
			require.NotEqual(t, Due, status)
		} else if utf8.Valid(value) {
			text, _ := findField(value, "at")
			require.Equal(t, string(fields["at"]), string(text))
		}
	})
}

func BenchmarkEvaluate(b *testing.B) {
	value := []byte(`{"tracking_number":"FW0123456789","status":"delivered","depot":"rotterdam","weight_grams":1250,"recipient":{"name":"A. de Vries",` +
		`"address":"Wilhelminakade 909, 3072 AP Rotterdam"},"scanned_at":"2027-01-10T14:02:00Z","sequence":17,"at":"2027-04-10T14:02:00Z"}`)
	for b.Loop() {
		Evaluate(value, "at", testTime)
	}
}
