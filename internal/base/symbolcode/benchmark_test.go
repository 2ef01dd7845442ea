package symbolcode

import (
	"slices"
	"testing"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/dataset"
)

// makeBlocks returns blocks of 16 of the workloads' values, and a table that was trained on others.
func makeBlocks() (inputs [][]byte, spans [][]Span, table *Table) {
	data := dataset.New(dataset.Config{Seed: 1, ShardCount: 1, DepotCount: 4})
	var samples [][]byte
	for number := range uint32(128) {
		samples = append(samples, data.AppendValue(nil, number, 2))
	}
	for block := range uint32(1000) {
		var input []byte
		var blockSpans []Span
		for index := range uint32(16) {
			start := len(input)
			input = data.AppendValue(input, block*16+index, 1)
			blockSpans = append(blockSpans, Span{Start: start, End: len(input)})
		}
		inputs, spans = append(inputs, input), append(spans, blockSpans)
	}
	return inputs, spans, Train(samples)
}

func BenchmarkValues(b *testing.B) {
	inputs, spans, table := makeBlocks()
	encoder, outputs := new(Encoder), make([][]byte, len(inputs))
	encoder.Reset(table)
	codedBytes := 0
	for index, input := range inputs {
		outputs[index] = make([]byte, 2*len(input))
		encoder.Encode(outputs[index], input, spans[index])
		for _, span := range spans[index] {
			codedBytes += len(span.GetCode(outputs[index]))
		}
	}
	buffer := make([]byte, 16<<10)
	b.Run("encode", func(b *testing.B) {
		for count := 0; b.Loop(); count++ {
			encoder.Encode(buffer, inputs[count%len(inputs)], spans[count%len(inputs)])
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(16*b.N), "ns/value")
		b.ReportMetric(float64(codedBytes)/float64(16*len(inputs)), "B/value")
	})
	b.Run("decode", func(b *testing.B) {
		for count := 0; b.Loop(); count++ {
			for _, span := range spans[count%len(inputs)] {
				if err := table.Decode(buffer[span.Start:span.End], span.GetCode(outputs[count%len(inputs)])); err != nil {
					b.Fatal(err)
				}
			}
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(16*b.N), "ns/value")
	})
	b.Run("train", func(b *testing.B) {
		for b.Loop() {
			Train(slices.Collect(slices.Chunk(slices.Concat(inputs[:8]...), 250)))
		}
	})
}
