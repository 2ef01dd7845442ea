package placement

import (
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
)

// These limits bound the records of consumers other than groups, which package group bounds.
const (
	// maxConsumerBytes holds maxConsumerCount consumers of 512 shards each.
	maxConsumerBytes              = 256 << 20
	maxConsumerBytesPerCredential = maxConsumerBytes / 4
	maxConsumersPerCredential     = maxConsumerCount / 2
	// A reporter has its names, and for each shard a number and two generations.
	reporterBytes      = 1024
	reportedShardBytes = 4 + 2*8
)

// consumerQuota accounts for the replicated records and those that are about to be.
type consumerQuota struct {
	state                                 *peerpb.ClusterState
	totalBytes                            int
	bytesByCredential, countsByCredential map[string]int
}

func newConsumerQuota(state *peerpb.ClusterState, saved consumerTable) *consumerQuota {
	q := &consumerQuota{state: state, bytesByCredential: map[string]int{}, countsByCredential: map[string]int{}}
	for _, record := range saved {
		q.addRecord(record, 1)
	}
	return q
}

// getRecordBytes includes the end generations that record will have.
func (q *consumerQuota) getRecordBytes(record *peerpb.ConsumerRecord) int {
	shardCount := len(record.Report.Shards)
	if shardCount == 0 {
		shardCount = int(q.state.Config.ShardCount)
	}
	byteCount := reporterBytes + shardCount*reportedShardBytes
	for _, other := range record.OtherReporters {
		byteCount += q.getRecordBytes(other)
	}
	return byteCount
}

// addRecord adds record, which may be nil, if sign is 1, and subtracts it if sign is -1.
func (q *consumerQuota) addRecord(record *peerpb.ConsumerRecord, sign int) {
	if record != nil && !isGroup(record) {
		byteCount := sign * q.getRecordBytes(record)
		q.totalBytes += byteCount
		q.bytesByCredential[record.Credential] += byteCount
		q.countsByCredential[record.Credential] += sign
	}
}

// admitRecord accounts for record in place of saved, which may be nil, and returns what to replicate. Beyond a limit that is
// nil for a new instance. A listed one is never refused, since its hold depends on it; its reporters are joined instead.
func (q *consumerQuota) admitRecord(record, saved *peerpb.ConsumerRecord) *peerpb.ConsumerRecord {
	if isGroup(record) {
		return record
	}
	q.addRecord(saved, -1)
	byteCount, credential := q.getRecordBytes(record), record.Credential
	if q.totalBytes+byteCount > maxConsumerBytes ||
		credential != "" && (q.bytesByCredential[credential]+byteCount > maxConsumerBytesPerCredential || q.countsByCredential[credential] >= maxConsumersPerCredential) {
		if saved == nil {
			return nil
		}
		record = replaceOtherReporters(record, limitReporters(record.OtherReporters, max(len(saved.OtherReporters), 1)))
	}
	q.addRecord(record, 1)
	return record
}
