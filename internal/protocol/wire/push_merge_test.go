package wire

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const mergedKeyCount = 6

// buildPush returns the diff between two states. Each fingerprint is shared by two values.
func buildPush(from, to map[int]int, hasOldValues bool) *Push {
	push := new(Push)
	for key := range mergedKeyCount {
		before, after := from[key], to[key]
		change := Change{Kind: ChangeUpdate, Key: fmt.Append(nil, key), Value: fmt.Append(nil, after)}
		if hasOldValues && before != 0 {
			change.OldValue = fmt.Append(nil, before)
		}
		switch {
		case before == after:
			continue
		case before == 0:
			change.Kind = ChangeAdd
		case after == 0:
			change.Kind, change.Value, change.IsExpired = ChangeDelete, nil, key == 0
		}
		push.Changes, push.ChangeCount = AppendChange(push.Changes, change), push.ChangeCount+1
		push.Fingerprints = append(push.Fingerprints, 0, byte(before/2), 0, byte(after/2))
	}
	return push
}

func TestMergedPushesEqualTheDirectDiff(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawState := func(previous map[int]int) map[int]int {
		next := maps.Clone(previous)
		for range random.IntN(mergedKeyCount) {
			next[random.IntN(mergedKeyCount)] = max(random.IntN(10)-2, 0)
		}
		return next
	}
	first, refusedCount := map[int]int{}, 0
	for round := range 5000 {
		second := drawState(first)
		third, hasOldValues, mayHaveReverted := drawState(second), round%2 == 0, false
		for key, before := range first {
			after := third[key]
			mayHaveReverted = mayHaveReverted || before != second[key] && second[key] != after && before != 0 && after != 0 && before/2 == after/2
		}
		var merged Push
		isMerged := MergePushes(&merged, buildPush(first, second, hasOldValues), buildPush(second, third, hasOldValues), hasOldValues)
		require.Equal(t, hasOldValues || !mayHaveReverted, isMerged, "round %d", round)
		if isMerged {
			require.Equal(t, *buildPush(first, third, hasOldValues), merged, "round %d", round)
		} else {
			refusedCount++
		}
		first = third
	}
	require.Positive(t, refusedCount)
}

func TestMalformedPushIsNotMerged(t *testing.T) {
	valid, truncated := buildPush(nil, map[int]int{1: 1}, false), buildPush(nil, map[int]int{2: 2}, false)
	truncated.Changes = truncated.Changes[:len(truncated.Changes)-1]
	require.False(t, MergePushes(new(Push), valid, truncated, false))
}
