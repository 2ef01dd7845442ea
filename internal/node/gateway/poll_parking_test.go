package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

func TestParkedSessionsEndByAgeAndBySize(t *testing.T) {
	const sessionBytes = 1 << 20
	virtualtime.RunTest(t, func(t *testing.T) {
		var parked parkedSessions
		ended := make(chan client.Cursor, 4)
		for _, cursor := range []client.Cursor{"a", "b", "c", "d"} {
			s := &pollSession{request: new(rootdiffv1.FollowRequest), cursors: map[uint32]client.Cursor{0: cursor}, maxPageBytes: sessionBytes, cancel: func() { ended <- cursor }}
			parked.parkSession(s, pollKey{}, "", parkedBudgetDivisor*sessionBytes*7/2)
			time.Sleep(time.Second)
		}
		require.EqualValues(t, "a", <-ended)
		require.Nil(t, parked.takeSession(pollKey{}, []string{"a"}, ""))
		require.Nil(t, parked.takeSession(pollKey{1}, []string{"c"}, ""))
		require.Nil(t, parked.takeSession(pollKey{}, []string{"c", "other"}, ""))
		require.NotNil(t, parked.takeSession(pollKey{}, []string{"c"}, ""))
		require.Empty(t, ended)
		time.Sleep(maxParkedTime)
		require.Equal(t, []client.Cursor{"b", "d"}, []client.Cursor{<-ended, <-ended})
		require.Nil(t, parked.takeSession(pollKey{}, []string{"d"}, ""))
		require.Zero(t, parked.sizeBytes)
	})
}
