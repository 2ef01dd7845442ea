package arena

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestClassIsTheSmallestThatFits(t *testing.T) {
	for byteCount := 1; byteCount <= maxSharedBytes; byteCount++ {
		class := findClass(byteCount)
		if getClassBytes(class) < byteCount || class > 0 && getClassBytes(class-1) >= byteCount || class+maxClassExcess >= classCount {
			t.Fatalf("%d bytes: class %d has %d bytes", byteCount, class, getClassBytes(class))
		}
	}
}

type allocation struct {
	block    Block
	capacity int
	pattern  byte
}

// model fills each block with a pattern, so an overlap of two blocks changes one of them.
type model struct {
	*testing.T
	arena       Arena
	allocations []allocation
}

func (m *model) getBytes(a allocation) []byte {
	return unsafe.Slice((*byte)(m.arena.GetPointer(a.block)), a.capacity)
}

func (m *model) allocateBlock(byteCount int, pattern byte) allocation {
	a := allocation{pattern: pattern}
	a.block, a.capacity = m.arena.Allocate(byteCount)
	if a.capacity < byteCount || uintptr(m.arena.GetPointer(a.block))%unitBytes != 0 {
		m.Fatalf("%d bytes: capacity %d at address %p", byteCount, a.capacity, m.arena.GetPointer(a.block))
	}
	copy(m.getBytes(a), bytes.Repeat([]byte{pattern}, a.capacity))
	return a
}

func (m *model) freeBlock(a allocation) {
	if count := bytes.Count(m.getBytes(a), []byte{a.pattern}); count != a.capacity {
		m.Fatalf("block %#x: expected %d intact bytes, actual %d", a.block, a.capacity, count)
	}
	m.arena.Free(a.block, a.capacity)
}

func (m *model) compact() {
	m.arena.RetireSparseSlabs()
	usedBytes := 0
	for index, a := range m.allocations {
		if m.arena.MustMove(a.block) {
			m.allocations[index].block = m.arena.Move(a.block, a.capacity)
		}
		usedBytes += m.allocations[index].capacity
	}
	require.Equal(m, usedBytes, m.arena.UsedBytes())
}

func TestMemoryFollowsUseWhileBlockSizesChange(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 2)), &model{T: t}
	for _, phase := range []struct{ blockCount, maxBytes int }{
		{3, 300}, {2000, 3000}, {10000, 200}, {500, 20000}, {40, 3 * maxSharedBytes}, {3000, 2000}, {10, 2000}, {0, 1},
	} {
		for range 12000 {
			if count := len(m.allocations); count < phase.blockCount {
				m.allocations = append(m.allocations, m.allocateBlock(1+random.IntN(phase.maxBytes), byte(random.Uint32())))
			} else if count > 0 {
				index := random.IntN(count)
				m.freeBlock(m.allocations[index])
				m.allocations[index], m.allocations = m.allocations[count-1], m.allocations[:count-1]
			}
			if m.arena.IsFragmented(0) {
				m.compact()
			}
		}
		require.LessOrEqual(t, m.arena.ReservedBytes(), m.arena.UsedBytes()/4*5+maxSlabBytes, "phase %+v", phase)
	}
	require.LessOrEqual(t, m.arena.ReservedBytes(), 32<<10)
}
