package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// overload-4
func TestSessionsOfManyShardsSurviveAShortPauseBeyondTheirShare(t *testing.T) {
	const sessionCount, shardCount, budgetBytes = 4, 512, 1 << 20
	for name, test := range map[string]struct {
		changeBytes        int
		pause              time.Duration
		expectedEndedCount int
	}{
		"short pause":    {0, maxEvictionDelay - time.Second, 0},
		"long pause":     {0, maxEvictionDelay + time.Second, sessionCount - 1},
		"large response": {streamChunkBytes, 0, sessionCount - 1},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				var parked parkedSessions
				ended := make(chan bool, sessionCount)
				for index := range byte(sessionCount) {
					s := &pollSession{request: new(rootdiffv1.FollowRequest), shards: make([]uint32, shardCount), changeBytes: test.changeBytes, cancel: func() { ended <- true }}
					parked.parkSession(s, pollKey{index}, "", budgetBytes)
				}
				time.Sleep(test.pause)
				require.Len(t, ended, test.expectedEndedCount)
				for index := range byte(sessionCount) {
					parked.takeSession(pollKey{index}, nil, "")
				}
				time.Sleep(2 * maxParkedTime)
				require.Len(t, ended, test.expectedEndedCount, "a continued session is not evicted")
				require.Zero(t, parked.sizeBytes)
			})
		})
	}
}
