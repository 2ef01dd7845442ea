package symbolcode

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawText mixes repeated words, some with the bytes 0 and 255, and random bytes.
func drawText(random *rand.Rand, length int) (text []byte) {
	words := []string{"\xff\xff\xff", "\x00\x00\x00\x00\x00", `{"status":"`, "delivered", `"},`, "ab", "abc", "abcdefgh", "\x00"}
	for len(text) < length {
		if random.IntN(8) == 0 {
			text = append(text, byte(random.Uint32()))
		} else {
			text = append(text, words[random.IntN(len(words))]...)
		}
	}
	return slices.Clip(text[:length])
}

// The spans end anywhere, so symbols often extend past them.
func TestSpansRoundTripAndBothVersionsAgree(t *testing.T) {
	random, encoder := rand.New(rand.NewPCG(1, 2)), new(Encoder)
	for _, sampleBytes := range []int{0, 50, 8000} {
		table, err := ParseTable(Train(slices.Collect(slices.Chunk(drawText(random, sampleBytes), 50))).AppendEncoded(nil))
		require.NoError(t, err)
		encoder.Reset(table)
		for range 500 {
			input := drawText(random, random.IntN(1<<random.IntN(12)))
			var spans []Span
			for start := 0; start < len(input); start = spans[len(spans)-1].End + random.IntN(2) {
				spans = append(spans, Span{Start: start, End: min(start+random.IntN(1<<random.IntN(10)), len(input))})
			}
			portableSpans, output, portableOutput := slices.Clone(spans), make([]byte, 2*len(input)), make([]byte, 2*len(input))
			encoder.Encode(output, input, spans)
			encoder.encodeSpans(portableOutput, input, portableSpans, false)
			require.Equal(t, portableSpans, spans)
			for _, span := range spans {
				require.Equal(t, span.GetCode(portableOutput), span.GetCode(output))
				decoded := bytes.Repeat([]byte{7}, span.End-span.Start+16)
				require.NoError(t, table.Decode(decoded[:span.End-span.Start], span.GetCode(output)))
				require.Equal(t, slices.Concat(input[span.Start:span.End], bytes.Repeat([]byte{7}, 16)), decoded)
			}
		}
	}
}

func TestTableHalvesTheValuesOfTheWorkloads(t *testing.T) {
	inputs, spans, table := makeBlocks()
	encoder := new(Encoder)
	encoder.Reset(table)
	encoder.Encode(make([]byte, 2*len(inputs[0])), inputs[0], spans[0])
	codedBytes := 0
	for _, span := range spans[0] {
		codedBytes += span.CodedEnd - 2*span.Start
	}
	require.Less(t, codedBytes, len(inputs[0])/2)
}

func FuzzDecode(f *testing.F) {
	encodedTable := Train(slices.Collect(slices.Chunk(drawText(rand.New(rand.NewPCG(1, 2)), 500), 50))).AppendEncoded(nil)
	for _, coded := range []string{"", "\xff", "\x00\x01\x02\x03\x04\x05\x06\x07\x08\xfe\xff\xff\x01\xff"} {
		for _, length := range []uint16{0, 9, 200} {
			f.Add(encodedTable, []byte(coded), length)
		}
	}
	f.Fuzz(func(t *testing.T, encodedTable, coded []byte, length uint16) {
		table, err := ParseTable(encodedTable)
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		require.Equal(t, encodedTable, table.AppendEncoded(nil))
		expected, actual := make([]byte, length), make([]byte, int(length)+64)
		expectedRead, expectedWritten := table.decodePrefix(expected, coded)
		read, written := decodePrefixAssembly(table, actual[:length], coded)
		require.Equal(t, []int{expectedRead, expectedWritten}, []int{read, written})
		require.Equal(t, expected[:written], actual[:written])
		if err := table.Decode(actual[:length], coded); err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		}
		require.Equal(t, make([]byte, 64), actual[length:])
	})
}
