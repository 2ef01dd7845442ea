package knownbug

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestOnlyAFixedDeterministicBugFailsItsTest(t *testing.T) {
	hasFailed := func(expect func(testing.TB, string, error), violation error) bool {
		recorder := &failureRecorder{TB: t}
		expect(recorder, "example", violation)
		return recorder.hasFailed
	}
	violation := errors.New("expected 1, actual 2")
	assert.False(t, hasFailed(ExpectFailure, violation))
	assert.True(t, hasFailed(ExpectFailure, nil))
	assert.False(t, hasFailed(ExpectRace, violation))
	assert.False(t, hasFailed(ExpectRace, nil))
}
