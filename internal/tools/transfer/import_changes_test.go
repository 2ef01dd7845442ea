package transfer

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
	"github.com/fourwinds-freight/rootdiff/internal/tools/recordfile"
)

func TestPendingRefusalEndsAnOpenPipe(t *testing.T) {
	for name, lineInterval := range map[string]time.Duration{"idle": 10 * laterLinesTimeout, "busy": laterLinesTimeout / 10} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				reader, writer := io.Pipe()
				writerDone := make(chan struct{})
				go func() {
					defer close(writerDone)
					for range 100 {
						_, _ = io.WriteString(writer, `{"key":"a","value":"1"}`+"\n") // Fails once the reader is closed.
						time.Sleep(lineInterval)
					}
					writer.Close()
				}()
				refusal, startedAt := errors.New("refusal"), time.Now()
				err := readUntilRefused(t.Context(), reader, recordfile.Options{IsStream: true}, func() error { return refusal },
					func([]recordfile.Entry) error { return nil })
				elapsed := time.Since(startedAt)
				reader.Close()
				<-writerDone
				require.ErrorIs(t, err, refusal)
				require.GreaterOrEqual(t, elapsed, laterLinesTimeout)
				require.Less(t, elapsed, 2*laterLinesTimeout)
			})
		})
	}
}
