package bytesize

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSetParsesSizes(t *testing.T) {
	for text, expected := range map[string]Size{"0": 0, "0.0MiB": 0, "1": 1, "0.5KiB": 512, "2MB": 2_000_000, "7EiB": 7 << 60} {
		size := Size(-1)
		require.NoError(t, size.Set(text), text)
		require.Equal(t, expected, size, text)
	}
}

func TestSetRefusesInvalidSizes(t *testing.T) {
	for _, text := range []string{"", "-5", "1MB/s", "0.4", "0.0001KiB", "8EiB", "9999999TiB"} {
		require.ErrorContains(t, new(Size).Set(text), "expected", text)
	}
}
