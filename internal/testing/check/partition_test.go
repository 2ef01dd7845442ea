package check

import (
	"testing"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

func TestPartitionKeepsTheKeysOfABatchTogether(t *testing.T) {
	newBatch := func(keys ...string) *Write {
		write := &Write{}
		for _, key := range keys {
			write.Operations = append(write.Operations, Operation{Key: key})
		}
		return write
	}
	var operations []porcupine.Operation
	for index, input := range []any{
		Read{Key: "d"}, newBatch("a", "b"), Read{Key: "e"}, newBatch("c", "d"), newBatch("b", "a", "d"), newBatch("e"), Read{Key: "c"}, Read{Key: "f"},
	} {
		operations = append(operations, porcupine.Operation{ClientId: index, Input: input})
	}
	var actual [][]int
	for _, part := range partitionByKeys(operations) {
		var indexes []int
		for _, operation := range part {
			indexes = append(indexes, operation.ClientId)
		}
		actual = append(actual, indexes)
	}
	require.ElementsMatch(t, [][]int{{0, 1, 3, 4, 6}, {2, 5}, {7}}, actual)
}
