package check

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

func TestStaleReadIsFoundOnlyInIllegalHistories(t *testing.T) {
	random, staleCount := rand.New(rand.NewPCG(1, 2)), 0
	for round := range 3000 {
		var operations []porcupine.Operation
		for index := range 5 {
			call := time.Duration(random.IntN(12))
			end := call + time.Duration(random.IntN(4))
			operation := porcupine.Operation{Call: int64(call), Return: int64(end)}
			operation.Input = Read{Key: "key", Value: Hash{byte(random.IntN(4))}, Call: call, Return: end}
			if index < 3 {
				operation.Input = &Write{Operations: []Operation{{Key: "key", Value: Hash{byte(index + 1)}}}, Call: call, Return: end, Outcome: OutcomeChanged}
				operation.Output = OutcomeChanged
			}
			operations = append(operations, operation)
		}
		if _, found := findStaleRead(operations); found {
			staleCount++
			require.Equal(t, porcupine.Illegal, checkOperations(operations, defaultSearchStepLimit), "round %d", round)
		}
	}
	require.Greater(t, staleCount, 300)
}
