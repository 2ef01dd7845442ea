package recycle

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTakenBufferHasLittleSpareCapacity(t *testing.T) {
	for byteCount := minRecycledBytes - 1; byteCount < 4<<20; byteCount += byteCount / 16 {
		for _, size := range []int{byteCount, byteCount &^ (16<<10 - 1), byteCount&^(16<<10-1) + 1} {
			buffer := TakeBuffer(size)
			require.Empty(t, buffer)
			require.GreaterOrEqual(t, cap(buffer), size)
			require.LessOrEqual(t, cap(buffer), size+size/4)
			RecycleBuffer(buffer[:size])
			RecycleBuffer(make([]byte, size))
		}
	}
}
