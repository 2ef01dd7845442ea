package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/anishathalye/porcupine"
)

// defaultSearchStepLimit bounds a search by the steps of its model, so that the result does not depend on the machine's speed.
const defaultSearchStepLimit = 5_000_000

// narrowedReturnCounts has the returnCount of each search on narrowed intervals; see checkOperations.
var narrowedReturnCounts = []int{64, 512}

// evaluateWrite returns the outcome of write on contents, which it does not modify.
func evaluateWrite(contents map[string]Hash, write *Write) Outcome {
	outcome := OutcomeUnchanged
	for _, operation := range write.Operations {
		if !operation.isSatisfiedBy(contents[operation.Key]) {
			return OutcomeConditionFailed
		}
		if !operation.IsCheck && contents[operation.Key] != operation.Value {
			outcome = OutcomeChanged
		}
	}
	return outcome
}

func applyWrite(contents map[string]Hash, write *Write) {
	for _, operation := range write.Operations {
		switch {
		case operation.IsCheck:
		case operation.Value == Hash{}:
			delete(contents, operation.Key)
		default:
			contents[operation.Key] = operation.Value
		}
	}
}

// registerModel is a map from keys to values. Inputs are Read and *Write; a write's output is its Outcome.
var registerModel = porcupine.Model{
	Init:  func() any { return map[string]Hash{} },
	Equal: func(a, b any) bool { return maps.Equal(a.(map[string]Hash), b.(map[string]Hash)) },
	Step: func(state, input, output any) (bool, any) {
		contents := state.(map[string]Hash)
		if read, isRead := input.(Read); isRead {
			return contents[read.Key] == read.Value, contents
		}
		write := input.(*Write)
		outcome := evaluateWrite(contents, write)
		if output != outcome && output != OutcomeUnknown {
			return false, contents
		}
		if outcome == OutcomeChanged {
			contents = maps.Clone(contents)
			applyWrite(contents, write)
		}
		return true, contents
	},
}

// listRegisterOperations returns the shard's reads and contended writes. Refused writes are left out,
// so any effect of one is a violation. A receipt resolves an unknown outcome.
func (s *shardModel) listRegisterOperations() (operations []porcupine.Operation, readCount int) {
	for _, read := range s.history.Reads {
		if read.Shard == s.shard {
			operations = append(operations, porcupine.Operation{Input: read, Call: int64(read.Call), Return: int64(read.Return)})
		}
	}
	readCount = len(operations)
	for _, write := range s.writes {
		if write.IsPipelined || write.Outcome == OutcomeRefused || write.Outcome == OutcomeUnknown && !s.mayHaveApplied(write) {
			continue
		}
		operation := porcupine.Operation{Input: write, Output: write.Outcome, Call: int64(write.Call), Return: int64(write.Return)}
		if write.Outcome == OutcomeUnknown {
			operation.Return = cmp.Or(int64(write.ReceiptReadAt), math.MaxInt64)
			if s.hasReceipt(write) {
				operation.Output = OutcomeChanged
			}
			// The write precedes the first root with its receipt. Each write without such a bound can double the search.
			if versions := s.versions[write.Receipt]; len(versions) > 0 && s.roots[versions[0].rootIndex].isExplained {
				operation.Return = min(operation.Return, int64(s.roots[versions[0].rootIndex].firstSeenAt))
			}
		}
		operations = append(operations, operation)
	}
	return operations, readCount
}

// partitionByKeys divides operations into parts that share no key. Linearizability is local, so operations have a
// linearization exactly if each part has one, and a long operation then does not multiply the search of the other parts.
func partitionByKeys(operations []porcupine.Operation) [][]porcupine.Operation {
	parents := map[string]string{}
	findRoot := func(key string) string {
		for parent, found := parents[key]; found; parent, found = parents[key] {
			key = parent
		}
		return key
	}
	firstKeys := make([]string, len(operations))
	for index, operation := range operations {
		switch input := operation.Input.(type) {
		case Read:
			firstKeys[index] = input.Key
		case *Write:
			for _, other := range input.Operations {
				firstKeys[index] = input.Operations[0].Key
				if root, otherRoot := findRoot(firstKeys[index]), findRoot(other.Key); root != otherRoot {
					parents[otherRoot] = root
				}
			}
		}
	}
	parts := map[string][]porcupine.Operation{}
	for index, operation := range operations {
		root := findRoot(firstKeys[index])
		parts[root] = append(parts[root], operation)
	}
	return slices.Collect(maps.Values(parts))
}

// narrowIntervals returns a copy of operations in which each applied write without a return time returns
// returnCount other returns after its call. Counting returns instead of time skips outages. A write that
// may never have applied keeps its interval, because only the end of the history can stand for that.
func narrowIntervals(operations []porcupine.Operation, returnCount int) (narrowed []porcupine.Operation, isNarrower bool) {
	returnTimes := make([]int64, len(operations))
	for index, operation := range operations {
		returnTimes[index] = operation.Return
	}
	slices.Sort(returnTimes)
	narrowed = slices.Clone(operations)
	for index, operation := range operations {
		if operation.Return == math.MaxInt64 && operation.Output == OutcomeChanged {
			firstIndex, _ := slices.BinarySearch(returnTimes, operation.Call)
			narrowed[index].Return = returnTimes[min(firstIndex+returnCount, len(returnTimes)-1)]
			isNarrower = isNarrower || narrowed[index].Return < operation.Return
		}
	}
	return narrowed, isNarrower
}

// limitSteps returns a registerModel that refuses every step after stepLimit, so that its search backtracks to the start and
// ends. It serves one search. *isExceeded is valid after that.
func limitSteps(stepLimit int) (model porcupine.Model, isExceeded *bool) {
	model, isExceeded = registerModel, new(bool)
	model.Step = func(state, input, output any) (bool, any) {
		if stepLimit--; stepLimit < 0 {
			*isExceeded = true
			return false, state
		}
		return registerModel.Step(state, input, output)
	}
	return model, isExceeded
}

func searchLinearization(operations []porcupine.Operation, stepLimit int) porcupine.CheckResult {
	model, isExceeded := limitSteps(stepLimit)
	switch {
	case porcupine.CheckOperations(model, operations):
		return porcupine.Ok
	case *isExceeded:
		return porcupine.Unknown
	}
	return porcupine.Illegal
}

// checkOperations searches for a linearization for stepLimit steps, after shorter searches on narrowed intervals.
//
// On a shared cluster, nothing bounds a write that applied after the read of its receipt. A search that
// passes the last point at which its condition holds fails only at the end of the history, after trying
// every position of all later such writes. These writes nearly always apply soon, so that is tried first.
//
// Soundness: narrowing keeps every operation, input, output and call time, and only lowers return times,
// never below the call. That adds real-time constraints and removes none, so a linearization of the
// narrowed history is one of operations. The converse does not hold, so any other result is discarded,
// and only the search on operations itself can reject them.
func checkOperations(operations []porcupine.Operation, stepLimit int) porcupine.CheckResult {
	for _, returnCount := range narrowedReturnCounts {
		narrowed, isNarrower := narrowIntervals(operations, returnCount)
		if isNarrower && searchLinearization(narrowed, stepLimit/8) == porcupine.Ok {
			return porcupine.Ok
		}
	}
	return searchLinearization(operations, stepLimit)
}

// describeIllegalHistory names the first operation to return that the longest linearization lacks. It repeats a search that has ended.
func describeIllegalHistory(operations []porcupine.Operation) string {
	_, info := porcupine.CheckOperationsVerbose(registerModel, operations, 0)
	var longest []int
	for _, linearization := range info.PartialLinearizations()[0] {
		if len(linearization) > len(longest) {
			longest = linearization
		}
	}
	isLinearized := make([]bool, len(operations))
	for _, index := range longest {
		isLinearized[index] = true
	}
	first := porcupine.Operation{Return: math.MaxInt64}
	for index, operation := range operations {
		if !isLinearized[index] && operation.Return <= first.Return {
			first = operation
		}
	}
	return fmt.Sprintf("%+v", first.Input)
}

func validateLinearizability(m *model, verdict *Verdict) {
	var workers sync.WaitGroup
	violations := make([]string, len(m.shards))
	totalReadCount, stepLimit := 0, cmp.Or(m.SearchStepLimit, defaultSearchStepLimit)
	for shard, s := range m.shards {
		operations, readCount := s.listRegisterOperations()
		verdict.CheckedCount += len(operations)
		totalReadCount += readCount
		workers.Go(func() {
			if read, found := findStaleRead(operations); found {
				violations[shard] = fmt.Sprintf("no linearization includes %+v, whose value was overwritten before its call", read)
				return
			}
			for _, part := range partitionByKeys(operations) {
				switch checkOperations(part, stepLimit) {
				case porcupine.Illegal:
					violations[shard] = "no linearization includes " + describeIllegalHistory(part)
					return
				case porcupine.Unknown:
					violations[shard] = fmt.Sprintf("no linearization was found in %d steps", stepLimit)
					return
				}
			}
		})
	}
	workers.Wait()
	for shard, violation := range violations {
		if violation != "" {
			verdict.addViolation("shard %d: %s", shard, violation)
		}
	}
	writeCount := verdict.CheckedCount - totalReadCount
	verdict.Summary = fmt.Sprintf("%d reads and %d writes of contended keys", totalReadCount, writeCount)
	if totalReadCount == 0 || writeCount == 0 {
		verdict.Status = StatusUnchecked
	}
}
