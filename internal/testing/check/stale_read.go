package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// findStaleRead returns a read of a value that only one write has, although another write to that key began after that one had
// returned, and was acknowledged before the read began. The search for a linearization would reject such a history too, but
// only after trying every order of the earlier writes of unknown outcome.
func findStaleRead(operations []porcupine.Operation) (_ Read, found bool) {
	type keyValue struct {
		key   string
		value Hash
	}
	type interval struct{ call, minReturn time.Duration }
	writers, overwrites := map[keyValue][]*Write{}, map[string][]interval{}
	for _, operation := range operations {
		write, isWrite := operation.Input.(*Write)
		for index := 0; isWrite && index < len(write.Operations); index++ {
			if change := write.Operations[index]; !change.IsCheck {
				writers[keyValue{change.Key, change.Value}] = append(writers[keyValue{change.Key, change.Value}], write)
				if write.Outcome == OutcomeChanged {
					overwrites[change.Key] = append(overwrites[change.Key], interval{write.Call, write.Return})
				}
			}
		}
	}
	compareCall := func(candidate interval, call time.Duration) int { return cmp.Compare(candidate.call, call) }
	// minReturn becomes the earliest return of this interval and all later ones.
	for _, intervals := range overwrites {
		slices.SortFunc(intervals, func(a, b interval) int { return compareCall(a, b.call) })
		for index := len(intervals) - 2; index >= 0; index-- {
			intervals[index].minReturn = min(intervals[index].minReturn, intervals[index+1].minReturn)
		}
	}
	for _, operation := range operations {
		read, isRead := operation.Input.(Read)
		sources := writers[keyValue{read.Key, read.Value}]
		if !isRead || read.Value == (Hash{}) || len(sources) != 1 || sources[0].Outcome != OutcomeChanged {
			continue
		}
		intervals := overwrites[read.Key]
		if index, _ := slices.BinarySearchFunc(intervals, sources[0].Return+1, compareCall); index < len(intervals) && intervals[index].minReturn < read.Call {
			return read, true
		}
	}
	return Read{}, false
}
