package raftobserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/node/health"
)

func TestReportRoundTrip(t *testing.T) {
	for index := range listFlags(&health.Report{}) {
		expected := health.Report{SentAt: time.Hour, LinkDelay: time.Second}
		*listFlags(&expected)[index], expected.Delays[health.ResourceCount-1] = true, time.Millisecond
		payload := encodeReport(expected)
		actual, err := decodeReport(payload)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		for length := range payload {
			_, err := decodeReport(payload[:length])
			require.Error(t, err, "length %d", length)
		}
	}
}
