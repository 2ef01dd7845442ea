package symbolcode

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func allocateBytes(byteCount int) []byte { return make([]byte, 0, byteCount) }

// drawBundle returns a bundle with up to tableCount tables, and its string.
func drawBundle(t testing.TB, random *rand.Rand, bundler *Bundler, tableCount int) (bundle, expected []byte) {
	tables := make([]*Table, tableCount)
	for index := range tables {
		tables[index] = Train([][]byte{drawText(random, 90), drawText(random, 90), drawText(random, 90), drawText(random, 90)})
	}
	var data []byte
	var extents []Extent
	encoder := new(Encoder)
	for range random.IntN(6*tableCount + 2) {
		literal, value := drawText(random, random.IntN(3)*random.IntN(100)), drawText(random, 1+random.IntN(300))
		expected, data = slices.Concat(expected, literal, value), slices.Concat(data, literal, value)
		extent := Extent{Offset: len(data) - len(value), Length: len(value)}
		if tableCount > 0 {
			table, output, spans := tables[random.IntN(tableCount)], make([]byte, 2*len(value)), []Span{{End: len(value)}}
			encoder.Reset(table)
			encoder.Encode(output, value, spans)
			if code := spans[0].GetCode(output); len(code) <= len(value) {
				extent.Table, extent.CodeLength = table, copy(data[extent.Offset:], code)
			}
		}
		extents = append(extents, extent)
	}
	suffix := drawText(random, random.IntN(3))
	bundle, err := bundler.BuildBundle(append(data, suffix...), extents, allocateBytes)
	require.NoError(t, err)
	return bundle, append(expected, suffix...)
}

func TestBundleRoundTripsAndRejectsEveryTruncation(t *testing.T) {
	random, bundler := rand.New(rand.NewPCG(1, 2)), new(Bundler)
	for _, tableCount := range []int{0, 0, 1, 1, 1, 2, 3, 5, 3 * maxBundleTableCount} {
		bundle, expected := drawBundle(t, random, bundler, tableCount)
		actual, err := DecodeBundle(bundle, len(expected), allocateBytes)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual))
		if len(expected) > 0 {
			_, err = DecodeBundle(bundle, len(expected)-1, allocateBytes)
			require.ErrorIs(t, err, ErrMalformed)
		}
		for length := 0; length < len(bundle); length += 1 + len(bundle)/500 {
			_, err := DecodeBundle(bundle[:length], len(expected), allocateBytes)
			require.ErrorIs(t, err, ErrMalformed, "%d of %d bytes", length, len(bundle))
		}
	}
	require.Len(t, bundler.tables, maxBundleTableCount)
}

func FuzzDecodeBundle(f *testing.F) {
	for seed := range uint64(4) {
		bundle, _ := drawBundle(f, rand.New(rand.NewPCG(seed, 2)), new(Bundler), 2)
		f.Add(bundle)
	}
	f.Fuzz(func(t *testing.T, bundle []byte) {
		const maxBytes = 1 << 13
		buffer := make([]byte, maxBytes+maxSymbolBytes)
		data, err := DecodeBundle(bundle, maxBytes, func(int) []byte { return buffer[:0] })
		if err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			return
		}
		require.Equal(t, make([]byte, len(buffer)-len(data)), buffer[len(data):], "it writes nothing past the string")
	})
}
