package dataset

import "github.com/fourwinds-freight/rootdiff/internal/base/prefetch"

// rankRange is a band of a generator's ranks.
type rankRange struct{ start, count uint32 }

// aliasColumn is one of the equally likely columns of Walker's alias method. Its first range is chosen with probability threshold/2^32.
type aliasColumn struct {
	threshold uint32
	ranges    [2]rankRange
}

// newAliasTable returns columns that choose each of ranges in proportion to its weight.
func newAliasTable(ranges []rankRange, weights []float64, totalWeight float64) []aliasColumn {
	columns, heights := make([]aliasColumn, len(ranges)), make([]float64, len(ranges))
	var short, tall []int
	for index, weight := range weights {
		columns[index].ranges, heights[index] = [2]rankRange{ranges[index], ranges[index]}, weight/totalWeight*float64(len(ranges))
		if heights[index] < 1 {
			short = append(short, index)
		} else {
			tall = append(tall, index)
		}
	}
	for len(short) > 0 && len(tall) > 0 {
		filled, donor := short[0], tall[0]
		columns[filled].threshold, columns[filled].ranges[1], short = uint32(heights[filled]*(1<<32)), ranges[donor], short[1:]
		if heights[donor] = heights[donor] + heights[filled] - 1; heights[donor] < 1 {
			short, tall = append(short, donor), tall[1:]
		}
	}
	return columns
}

// slotStream draws slots by popularity, a block ahead of their use, so that their cache misses overlap.
type slotStream struct {
	random    randomSource
	drawn     [8]uint32
	leftCount int
}

func (g *Generator) drawPopularSlot(stream *slotStream) int {
	if stream.leftCount == 0 {
		g.refillStream(stream)
	}
	stream.leftCount--
	return int(stream.drawn[stream.leftCount])
}

func (g *Generator) refillStream(stream *slotStream) {
	drift := uint32(uint64(float64(g.writeCount)/(g.Share*driftWriteCount)) % uint64(g.rankCount))
	var columns [len(stream.drawn)]*aliasColumn
	for index := range columns {
		columns[index] = &g.popularity[stream.random.nextIndex(len(g.popularity))]
		prefetch.Read(columns[index])
	}
	for index, column := range columns {
		choice := stream.random.nextBits()
		// The subtraction wraps if the low half of choice is below the threshold.
		band := column.ranges[1-(choice&(1<<32-1)-uint64(column.threshold))>>63]
		rank := band.start + uint32(choice>>32*uint64(band.count)>>32)
		if rank < drift {
			rank += g.rankCount
		}
		stream.drawn[index] = rank - drift
		prefetch.Write(&g.slots[rank-drift])
	}
	stream.leftCount = len(stream.drawn)
}
