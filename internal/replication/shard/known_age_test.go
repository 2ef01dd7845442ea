package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// A cursor's reported age is the difference between two readings of the shard clock.
func TestCursorAgeIncludesSlowCommits(t *testing.T) {
	const commitDelay = 5 * time.Second
	startedAt := time.Now()
	clock := leaderClock{updatedAt: startedAt}
	clock.advanceTo(startedAt.Add(commitDelay), []*proposal{{}})
	var violation error
	if clock.value < commitDelay {
		violation = fmt.Errorf("expected an age of %s, actual %s", commitDelay, clock.value)
	}
	knownbug.ExpectFailure(t, "K6", violation)
}
