package check

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

// newLateWriteHistory returns a valid history of a shared cluster. Write 2 and lateWriteCount later writes
// time out, and apply after a read that missed their receipts. The condition of write 2 needs write 0
// to follow write 1, and the search first tries the opposite order.
func newLateWriteHistory(lateWriteCount int) *History {
	h := &History{ShardCount: 1, IsShared: true, Initial: make([]Snapshot, 1), Final: []Snapshot{{Contents: map[string]Hash{}}}}
	addWrite := func(key string) *Write {
		h.Duration += 2 * millisecond
		h.Writes = append(h.Writes, &Write{
			ID: len(h.Writes), Operations: []Operation{{Key: key, Value: hashText(fmt.Sprint(len(h.Writes)))}},
			Outcome: OutcomeChanged, Call: h.Duration, Return: h.Duration + millisecond,
		})
		return h.Writes[len(h.Writes)-1]
	}
	addRead := func(key string, value Hash) {
		h.Duration += 2 * millisecond
		h.Reads = append(h.Reads, Read{Key: key, Value: value, Call: h.Duration, Return: h.Duration + millisecond})
	}
	addLateWrite := func() *Write {
		write := addWrite("y")
		write.Outcome, write.Receipt = OutcomeUnknown, fmt.Sprint("receipt/", write.ID)
		write.Operations = append(write.Operations, Operation{Key: write.Receipt, Value: hashText("applied")})
		h.Final[0].Contents[write.Receipt] = hashText("applied")
		addRead(write.Receipt, Hash{})
		return write
	}
	first, second, conditional := addWrite("x"), addWrite("x"), addLateWrite()
	conditional.Operations = append(conditional.Operations, Operation{Key: "x", IsCheck: true, IfValue: &first.Operations[0].Value})
	first.Return = second.Return
	addWrite("x")
	for range lateWriteCount {
		addLateWrite()
		for range 20 {
			addRead("y", addWrite("y").Operations[0].Value)
		}
	}
	return h
}

func checkHistory(history *History, stepLimit int) porcupine.CheckResult {
	operations, _ := buildModel(history).shards[0].listRegisterOperations()
	return checkOperations(operations, stepLimit)
}

// Without narrowed intervals, this search visits 2^40 sets of writes.
func TestManyLateWritesAreLinearized(t *testing.T) {
	require.Equal(t, porcupine.Ok, checkHistory(newLateWriteHistory(40), defaultSearchStepLimit))
}

func TestWriteMayApplyAfterEveryNarrowedInterval(t *testing.T) {
	history := newLateWriteHistory(1)
	read := history.Reads[len(history.Reads)-1]
	for range slices.Max(narrowedReturnCounts) {
		read.Call, read.Return = read.Call+time.Second, read.Return+time.Second
		history.Reads = append(history.Reads, read)
	}
	history.Reads[len(history.Reads)-1].Value = history.Writes[4].Operations[0].Value
	operations, _ := buildModel(history).shards[0].listRegisterOperations()
	narrowed, _ := narrowIntervals(operations, slices.Max(narrowedReturnCounts))
	require.False(t, porcupine.CheckOperations(registerModel, narrowed))
	require.Equal(t, porcupine.Ok, checkOperations(operations, defaultSearchStepLimit))
}

func TestInvalidHistoriesWithLateWritesAreRejected(t *testing.T) {
	getValue := func(h *History, writeID int) Hash { return h.Writes[writeID].Operations[0].Value }
	// Reads 0 and 1 are those of the receipts of writes 2 and 4. Each later one follows a write of y.
	for name, corrupt := range map[string]func(*History){
		"stale read":                          func(h *History) { h.Reads[len(h.Reads)-1].Value = h.Reads[len(h.Reads)-2].Value },
		"late write applied twice":            func(h *History) { h.Reads[2].Value, h.Reads[4].Value = getValue(h, 4), getValue(h, 4) },
		"late write read before its call":     func(h *History) { h.Reads[0].Key, h.Reads[0].Value = "y", getValue(h, 4) },
		"condition never held":                func(h *History) { h.Writes[2].Operations[2].IfValue = new(hashText("never written")) },
		"condition held only before the call": func(h *History) { h.Writes[0].Return = h.Writes[0].Call },
		"applied after its condition ended":   func(h *History) { h.Reads[2].Value = getValue(h, 2) },
		"read although its receipt is missing": func(h *History) {
			h.Reads[2].Value = getValue(h, 4)
			delete(h.Final[0].Contents, h.Writes[4].Receipt)
		},
	} {
		t.Run(name, func(t *testing.T) {
			short, long := newLateWriteHistory(3), newLateWriteHistory(40)
			require.Equal(t, porcupine.Ok, checkHistory(short, defaultSearchStepLimit))
			corrupt(short)
			corrupt(long)
			require.Equal(t, porcupine.Illegal, checkHistory(short, defaultSearchStepLimit))
			// A refutation can still be exponential, and a search that reaches its limit is a violation too.
			require.NotEqual(t, porcupine.Ok, checkHistory(long, 200_000))
		})
	}
}

func TestNarrowingKeepsTheResultOfRandomHistories(t *testing.T) {
	resultCounts := map[bool]int{}
	for seed := range uint64(100) {
		random, history := rand.New(rand.NewPCG(seed, 0)), newLateWriteHistory(3)
		operations, readCount := buildModel(history).shards[0].listRegisterOperations()
		for _, operation := range operations {
			if operation.Return == math.MaxInt64 && random.IntN(2) == 0 {
				read := &operations[random.IntN(readCount)]
				read.Input = Read{Key: "y", Value: operation.Input.(*Write).Operations[0].Value}
			}
		}
		expected := porcupine.CheckOperations(registerModel, operations)
		require.Equal(t, expected, checkOperations(operations, defaultSearchStepLimit) == porcupine.Ok, "seed %d", seed)
		resultCounts[expected]++
	}
	require.Len(t, resultCounts, 2)
}
