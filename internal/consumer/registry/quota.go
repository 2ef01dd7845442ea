package registry

import (
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// These limits bound the records of consumers other than groups, which package group bounds.
const (
	// A record counts once for each of its slots, since the open slots of all holds must fit in one log entry.
	maxRecordCount              = 20_000
	maxRecordCountPerCredential = maxRecordCount / 2
	// maxTableBytes has room for maxRecordCount records of 512 shards each.
	maxTableBytes              = 256 << 20
	maxTableBytesPerCredential = maxTableBytes / 4
	// A record has its names, and for each shard a number, a slot index, a state and two generations.
	recordOverheadBytes = 1024
	shardBytes          = 2 + 2 + 1 + 2*8
	slotNumberBytes     = 8
)

type usage struct{ recordCount, byteCount int }

// quota accounts for the newest records.
type quota struct {
	total        usage
	byCredential map[string]usage
}

// getUsage includes the end generations that r will have. r may be nil.
func getUsage(r *record) usage {
	if r == nil || isGroup(r) {
		return usage{}
	}
	slotCount := len(r.Report.SlotNumbers)
	return usage{max(slotCount, 1), recordOverheadBytes + len(r.Report.Shards)*shardBytes + slotCount*slotNumberBytes}
}

func (u usage) addUsage(other usage, sign int) usage {
	return usage{u.recordCount + sign*other.recordCount, u.byteCount + sign*other.byteCount}
}

func (u usage) exceedsLimit(limit usage) bool {
	return u.recordCount > limit.recordCount || u.byteCount > limit.byteCount
}

// addRecord adds r, which may be nil, if sign is 1, and subtracts it if sign is -1.
func (q *quota) addRecord(r *record, sign int) {
	q.total = q.total.addUsage(getUsage(r), sign)
	q.byCredential[r.GetCredential()] = q.byCredential[r.GetCredential()].addUsage(getUsage(r), sign)
}

// admitRecord makes room for r in place of old, which may be nil, by forgetting the offline consumers without a hold
// that have been silent for longest. A credential beyond its share can displace only its own.
func (t *transaction) admitRecord(r, old *record) error {
	if old != nil && old.Credential == r.Credential && !getUsage(r).exceedsLimit(getUsage(old)) {
		return nil
	}
	if t.quota == nil {
		t.quota = &quota{byCredential: map[string]usage{}}
		for _, existing := range t.getNewest() {
			t.quota.addRecord(existing, 1)
		}
	}
	for {
		own := t.quota.byCredential[r.Credential].addUsage(getUsage(r), 1)
		exceedsShare := r.Credential != "" && own.exceedsLimit(usage{maxRecordCountPerCredential, maxTableBytesPerCredential})
		if !exceedsShare && !t.quota.total.addUsage(getUsage(r), 1).exceedsLimit(usage{maxRecordCount, maxTableBytes}) {
			return nil
		}
		var oldest *record
		for _, other := range t.getNewest() {
			isOlder := oldest == nil || other.ReportedUnixMs < oldest.ReportedUnixMs
			if isOlder && !isOnline(other, t.nowUnixMs) && (!exceedsShare || other.Credential == r.Credential) && findHold(t.holds, other.Report.Name) == nil {
				oldest = other
			}
		}
		if oldest == nil {
			return apierror.New(apierror.Overloaded,
				`the list of consumers has %d records, %d of them of credential %q, and no room for %q; see "rootdiff consumer remove"`,
				t.quota.total.recordCount, own.recordCount-1, r.Credential, r.Report.Name)
		}
		t.replaceRecord(getKey(oldest), nil)
	}
}
