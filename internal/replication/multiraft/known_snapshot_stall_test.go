package multiraft

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestQuorumThatNeedsASnapshotCommitsWithinTwoSeconds(t *testing.T) {
	s := newSmallLogSimulator(t)
	s.kill(3)
	stopLoad := s.startLoad(time.Millisecond)
	s.runFor(5 * time.Second)
	stopLoad()
	s.kill(2)
	s.snapshotDuration = 5 * time.Second
	s.start(3)
	var violation error
	if !s.tryWrite(0, 2*time.Second) {
		violation = errors.New("nothing commits within 2 s of the return of a majority")
	}
	s.write(0, 1)
	require.NotZero(t, s.getStats(3).SnapshotsReceived)
	knownbug.ExpectFailure(t, "K24", violation)
}
