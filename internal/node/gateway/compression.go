package gateway

import (
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/encoding"

	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
)

// frameBytes is the input of one Zstandard frame. The frames of a page are compressed in parallel.
const frameBytes = 128 << 10

// getFrameEncoder returns an encoder that bounds the compression of all responses to half of the cores.
var getFrameEncoder = sync.OnceValue(func() *zstd.Encoder {
	// It fails only for invalid options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(frameBytes),
		zstd.WithEncoderConcurrency(max(runtime.GOMAXPROCS(0)/2, 1)))
	return encoder
})

// takeCompression reads the parameter that makes a streamed response Zstandard. Accept-Encoding does not, because
// libraries send it unasked: they inflate gzip more slowly than a local network delivers plain text, and some
// silently drop Zstandard frames after the first.
func (e *httpCall) takeCompression() {
	name, found := e.query.takeOptional("compression")
	if found && name != "zstd" {
		e.query.fail(`parameter "compression" is %q, expected zstd`, name)
	}
	e.isCompressed = found
}

// compressFrames returns data as Zstandard frames, in a buffer to recycle.
func compressFrames(data []byte) []byte {
	encoder := getFrameEncoder()
	if len(data) <= frameBytes {
		return encoder.EncodeAll(data, nil)
	}
	chunks, frameCapacity := slices.Collect(slices.Chunk(data, frameBytes)), encoder.MaxEncodedSize(frameBytes)
	output := recycle.TakeBuffer(len(chunks) * frameCapacity)
	var group sync.WaitGroup
	for index, chunk := range chunks {
		offset := index * frameCapacity
		group.Go(func() { chunks[index] = encoder.EncodeAll(chunk, output[offset:offset:offset+frameCapacity]) })
	}
	group.Wait()
	for _, frame := range chunks {
		output = append(output, frame...) // The frame moves toward the start of the same buffer.
	}
	return output
}

func init() { encoding.RegisterCompressor(gzipCompressor{}) }

// gzipCompressor is gRPC's gzip with a faster implementation, at its fastest level.
type gzipCompressor struct{}

var gzipWriters = sync.Pool{New: func() any {
	writer, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // It fails only for an invalid level.
	return writer
}}

type pooledGzipWriter struct{ *gzip.Writer }

func (w pooledGzipWriter) Close() error {
	defer gzipWriters.Put(w.Writer)
	return w.Writer.Close()
}

func (gzipCompressor) Name() string { return "gzip" }

func (gzipCompressor) Compress(output io.Writer) (io.WriteCloser, error) {
	writer := gzipWriters.Get().(*gzip.Writer)
	writer.Reset(output)
	return pooledGzipWriter{writer}, nil
}

func (gzipCompressor) Decompress(input io.Reader) (io.Reader, error) { return gzip.NewReader(input) }
