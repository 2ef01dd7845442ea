package group

import (
	"cmp"
	"slices"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// maxStoredCursorBytes exceeds the size of a cursor that has the longest last key and no prefixes.
const maxStoredCursorBytes = 2 * wire.MaxKeyBytes

// group is one name with one filter.
type group struct {
	membership
	// progress is parallel to shards. Its elements are replaced, never modified, because records share them.
	progress []*peerpb.GroupProgress
	// The group counts towards the quota of the credential that created it.
	quota      *quota
	credential string
	extraBytes int
	hasHold    bool
	// generations is the coordinator's timeline, and savedUnixMs the group's last contact with an earlier coordinator, or 0.
	generations *timeline
	savedUnixMs int64
	// unsavedIndexes has the shards with a grant, a rewind or a confirmation since the last TakeLeaseChanges.
	unsavedIndexes map[int]bool
	// hasSavedRecord is true if the replicas have a record to update.
	hasSavedRecord bool
	// returnedAt is the latest contact that had no other in the MinSilenceLimit before it.
	returnedAt time.Time
	// grantRequestIDs is parallel to shards, and has the request ID of the heartbeat that started each lease.
	grantRequestIDs []uint64
	// contactAt is the last heartbeat or confirmation, and recordedAt the contactAt of the last record.
	contactAt, recordedAt time.Time
	// hasDeparture is true from the moment that a member leaves until the next record.
	hasDeparture bool
	// keepAlives has the last confirmation of each member that names itself in them, for the duration of a lease.
	keepAlives map[string]time.Time
	// openLeases has the last heartbeat that named each.
	openLeases map[openLease]time.Time
	// lastRenewedMember is nil before the first heartbeat of this term. It may have left.
	lastRenewedMember *member
}

func newGroup(shards []uint32, saved *peerpb.ConsumerRecord, quota *quota, generations *timeline, credential string) *group {
	g := &group{membership: newMembership(shards), progress: make([]*peerpb.GroupProgress, len(shards)), keepAlives: map[string]time.Time{},
		openLeases: map[openLease]time.Time{}, unsavedIndexes: map[int]bool{}, hasSavedRecord: saved != nil, grantRequestIDs: make([]uint64, len(shards)),
		generations: generations, savedUnixMs: saved.GetReportedUnixMs(), quota: quota, credential: credential, extraBytes: sumExtraBytes(saved.GetProgress()...)}
	copy(g.progress, saved.GetProgress())
	for index, progress := range g.progress {
		if progress == nil {
			g.progress[index] = &peerpb.GroupProgress{}
		}
	}
	return g
}

// confirmCursor stores the cursor of a member that has its own, unless that has lost the shard, or the cursor comes from a ConfirmCursors
// call and is older than the stored one. An owner's cursor may move back, as after a restore of the consumer's database.
func (g *group) confirmCursor(heartbeat *rootdiffv1.GroupHeartbeat, cursor string) error {
	info, _ := client.ParseCursor(client.Cursor(cursor)) // ValidateHeartbeat has parsed it.
	index, found := slices.BinarySearch(g.shards, info.Shard)
	switch {
	case !found:
	case !heartbeat.IsConfirmation:
		if g.mayWrite(heartbeat.Member, index) && g.progress[index].Holder == "" {
			g.storeCursor(index, cursor)
		}
	case g.progress[index].Holder != "":
		return apierror.New(apierror.InvalidArgument, "shard %d: the cluster stores the cursors of group %q, which confirms only those of its own batches", info.Shard, heartbeat.Group)
	case info.GetOldestGeneration() >= g.progress[index].Generation:
		old := g.progress[index]
		g.storeCursor(index, cursor)
		g.markUnsavedIfChanged(index, old)
	}
	return nil
}

// storeCursor stores a valid cursor if it fits, if necessary in place of former leases. Otherwise its batches are repeated in the next lease.
func (g *group) storeCursor(index int, cursor string) {
	cursor = replacePrefixes(cursor, nil)
	if cursor != g.progress[index].Cursor && len(cursor) <= maxStoredCursorBytes && g.hasRoom(index, cursor, 0) {
		g.editProgress(index, func(progress *peerpb.GroupProgress) { setCursor(progress, cursor) })
	}
}

// setCursor takes a valid cursor without prefixes, or "" for none.
func setCursor(progress *peerpb.GroupProgress, cursor string) {
	generation := getOldestGeneration(cursor)
	if generation != progress.Generation || progress.Cursor == "" && cursor != "" {
		progress.SupersededUnixMs, progress.MinSupersededUnixMs = 0, getMinSupersededUnixMs(progress, generation)
	}
	progress.Cursor, progress.Generation = cursor, generation
}

func getOldestGeneration(cursor string) uint64 {
	info, _ := client.ParseCursor(client.Cursor(cursor)) // The generation of "" is 0.
	return info.GetOldestGeneration()
}

// getLeaseStart returns the time from which a heartbeat extends its member's lease. It must precede the update of contactAt.
func (g *group) getLeaseStart(heartbeat *rootdiffv1.GroupHeartbeat, now time.Time) time.Time {
	if !heartbeat.NeedsKeepAlive {
		return now
	}
	// After an absence of the coordinator, the proxy's heartbeat may be the first to arrive.
	if len(heartbeat.Shards) > 0 && (now.Sub(g.contactAt) >= wire.GroupLeaseDuration || now.Before(g.waitUntil)) {
		g.keepAlives[heartbeat.Member] = now
	}
	return g.keepAlives[heartbeat.Member]
}

// buildRecord returns the group as a consumer, with its lag at the last contact.
func (g *group) buildRecord(id ID, generations timeline, now time.Time) *peerpb.ConsumerRecord {
	report := &rootdiffv1.ConsumerReport{Name: id.Name, Instance: id.Instance, ShardCount: uint32(len(g.shards)), Shards: g.shards}
	for index, progress := range g.progress {
		g.recordEndGenerations(index, generations.getLatestGeneration(g.shards[index]), now)
		report.Generations = append(report.Generations, progress.Generation)
		supersededAt, isExact := time.UnixMilli(progress.SupersededUnixMs), true
		if progress.SupersededUnixMs == 0 {
			supersededAt, isExact = generations.findSupersededTime(g.shards[index], progress.Generation)
			if progress.Cursor == "" && !supersededAt.IsZero() {
				supersededAt, isExact = g.contactAt, true // A snapshot needs no earlier root, so its lag starts now.
			}
			if isExact && !supersededAt.IsZero() {
				// The time outlives this coordinator's timeline.
				g.editProgress(index, func(progress *peerpb.GroupProgress) { progress.SupersededUnixMs = supersededAt.UnixMilli() })
			}
			g.recordMinSupersededTime(index, isExact)
		}
		report.IsLagUnknown = report.IsLagUnknown || !isExact || progress.Cursor == ""
		if !supersededAt.IsZero() && g.expectsConfirmation(index) {
			report.BehindShardCount++
			report.LagMs = max(report.LagMs, uint64(max(g.contactAt.Sub(supersededAt).Milliseconds(), 0)))
		}
	}
	return &peerpb.ConsumerRecord{Report: report, ReportedUnixMs: g.contactAt.UnixMilli(), Progress: slices.Clone(g.progress), MemberCount: g.countMembers(now), Credential: g.credential}
}

// expectsConfirmation reports whether unconfirmed changes of the shard at index count as lag. For a shard without
// an owner, the member that was renewed last decides.
func (g *group) expectsConfirmation(index int) bool {
	reader := cmp.Or(g.leases[index].owner, g.lastRenewedMember)
	return g.progress[index].Cursor != "" || g.progress[index].Holder != "" || reader != nil && reader.mustConfirm
}

func (g *group) countMembers(now time.Time) (memberCount uint32) {
	for _, candidate := range g.members {
		if now.Sub(candidate.renewedAt) < recoveryDuration {
			memberCount++
		}
	}
	return memberCount
}
