package bulkencode

import (
	"errors"
	"fmt"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
)

var errInjected = errors.New("injected failure")

func appendLine(buffer, key, value []byte) []byte { return fmt.Appendf(buffer, "%s=%s\n", key, value) }

// generateRecords yields recordCount records and then errInjected.
func generateRecords(recordCount int) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		for index := range recordCount {
			if !yield(client.Record{Key: fmt.Append(nil, index), Value: fmt.Appendf(nil, "%0*d", index%500, index)}, nil) {
				return
			}
		}
		yield(client.Record{}, errInjected)
	}
}

func TestRecordsBeforeAnErrorAreWrittenInOrder(t *testing.T) {
	for _, recordCount := range []int{0, 1, 1000, 20_000} {
		var expected, actual []byte
		for record, err := range generateRecords(recordCount) {
			if err == nil {
				expected = appendLine(expected, record.Key, record.Value)
			}
		}
		actualCount, err := RecordEncoder{AppendRecord: appendLine, Write: func(chunk []byte) error {
			actual = append(actual, chunk...)
			recycle.RecycleBuffer(chunk)
			return nil
		}}.WriteRecords(generateRecords(recordCount))
		require.ErrorIs(t, err, errInjected)
		require.EqualValues(t, recordCount, actualCount)
		require.Equal(t, string(expected), string(actual))
	}
}

func TestWriteErrorEndsTheScan(t *testing.T) {
	errWrite := errors.New("write failure")
	const recordCount = 1_000_000
	actualCount, err := RecordEncoder{AppendRecord: appendLine, Write: func([]byte) error { return errWrite }}.WriteRecords(generateRecords(recordCount))
	require.ErrorIs(t, err, errWrite)
	require.Less(t, actualCount, uint64(recordCount/10))
}

func TestParallelEncodingEqualsSerial(t *testing.T) {
	appendChange := func(buffer []byte, change *client.Change) []byte { return appendLine(buffer, change.Key, change.Value) }
	for _, changeCount := range []int{0, 1, minPartChangeCount, minPartChangeCount + 1, 10_000} {
		var changes []client.Change
		for record, err := range generateRecords(changeCount) {
			if err == nil {
				changes = append(changes, client.Change{Key: record.Key, Value: record.Value})
			}
		}
		require.Equal(t, "head"+string(EncodeChanges(changes, appendChange)), string(AppendInParallel([]byte("head"), changes, appendChange)))
	}
}
