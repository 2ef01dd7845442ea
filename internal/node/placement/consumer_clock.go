package placement

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/metadata"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

func newConsumerClock(records []*peerpb.ConsumerRecord, now time.Time) metadata.Clock {
	var newestUnixMs int64
	for _, record := range records {
		newestUnixMs = max(newestUnixMs, record.ReportedUnixMs)
	}
	return metadata.NewClock(newestUnixMs, now)
}

func getRetention(state *peerpb.ClusterState) time.Duration {
	return time.Duration(state.GetConfig().GetRetentionMs()) * time.Millisecond
}
