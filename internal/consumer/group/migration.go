package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// Before format version 4 a group was a ConsumerRecord with Progress. Its shards passed on whatever their holders had confirmed,
// and it listed those former leases in order to repair their late batches.

// ApplyUpdate returns a copy of such a record with update.
func ApplyUpdate(record *peerpb.ConsumerRecord, update *peerpb.GroupUpdate) *peerpb.ConsumerRecord {
	updated := &peerpb.ConsumerRecord{Report: record.Report, ReportedUnixMs: record.ReportedUnixMs, EndGenerations: record.EndGenerations,
		Credential: record.Credential, MemberCount: update.MemberCount, Progress: slices.Clone(record.Progress)}
	for index, progress := range update.Progress {
		updated.Progress[index] = progress
	}
	return updated
}

// Migrate returns the groups among consumers, with free leases and no mode. Each shard is rewound to its oldest unsettled lease whose
// cursor is retained, which repairs any late batch. The result depends only on the arguments.
func Migrate(consumers []*peerpb.ConsumerRecord, state *peerpb.ClusterState, migratedAt time.Time) (records []*peerpb.GroupRecord) {
	for _, old := range consumers {
		if len(old.Progress) == 0 {
			continue
		}
		record := &peerpb.GroupRecord{Name: old.Report.Name, Instance: old.Report.Instance, Credential: old.Credential, ContactUnixMs: old.ReportedUnixMs}
		horizonUnixMs := getRewindHorizon(state, record.Name, migratedAt.UnixMilli())
		for index, progress := range old.Progress {
			shard := &peerpb.GroupShard{Shard: old.Report.Shards[index], Cursor: replacePrefixes(progress.Cursor, nil),
				CurrentUnixMs: cmp.Or(progress.SupersededUnixMs, progress.MinSupersededUnixMs)}
			if shard.CurrentUnixMs == 0 && !old.Report.IsLagUnknown {
				shard.CurrentUnixMs = old.ReportedUnixMs
			}
			if len(shard.Cursor) > maxStoredCursorBytes {
				shard.Cursor = getCommonSource(shard.Cursor, shard.Cursor)
			}
			for _, former := range progress.FormerLeases {
				isSettled := former.FinalBatchCount != nil && former.BatchCount >= *former.FinalBatchCount
				supersededUnixMs := cmp.Or(former.SupersededUnixMs, former.EndedUnixMs)
				// A lease with an unknown end has no cursor, and was repaired when it became known.
				if progress.Holder != "" && !isSettled && former.EndedUnixMs != 0 && supersededUnixMs > horizonUnixMs {
					shard.Cursor = replacePrefixes(getCommonSource(shard.Cursor, former.SafeCursor), nil)
					shard.CurrentUnixMs = min(shard.CurrentUnixMs, supersededUnixMs)
				}
			}
			info, _ := client.ParseCursor(client.Cursor(shard.Cursor)) // The generation of "" is 0.
			shard.Generation, shard.IsInSnapshot = info.GetOldestGeneration(), info.InSnapshot
			record.Shards = append(record.Shards, shard)
		}
		records = append(records, record)
	}
	return records
}

// getRewindHorizon returns the time after which a root must have been superseded to have a tenth of its lifetime left for reading from it.
func getRewindHorizon(state *peerpb.ClusterState, name string, nowUnixMs int64) int64 {
	horizonUnixMs := max(nowUnixMs-int64(state.GetConfig().GetRetentionMs())/10*9, state.GetHolds().GetExpiredBeforeUnixMs())
	for _, hold := range state.GetHolds().GetRecords() {
		if hold.Name == name {
			horizonUnixMs = min(horizonUnixMs, max(hold.EffectiveUnixMs, nowUnixMs-int64(hold.LimitMs)/10*9))
		}
	}
	return horizonUnixMs
}

// getCommonSource returns the cursor of the latest root that is not after any key of either cursor. It is empty if
// either needs a snapshot, whose first and last batch may delete keys of any age.
func getCommonSource(first, second string) string {
	firstInfo, firstErr := client.ParseCursor(client.Cursor(first))
	secondInfo, secondErr := client.ParseCursor(client.Cursor(second))
	switch {
	case firstErr != nil || secondErr != nil || firstInfo.InSnapshot || secondInfo.InSnapshot:
		return ""
	case secondInfo.Position.Compare(firstInfo.Position) < 0:
		return string(secondInfo.GetSourceCursor())
	}
	return string(firstInfo.GetSourceCursor())
}
