package check

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// drawScan selects keys of the pipelined writers, whose order of writes is known.
func (r *run) drawScan(random *rand.Rand) *Scan {
	prefix := r.getPipelinedPrefix()
	scan := &Scan{Prefix: prefix + "small/0", KeysOnly: random.IntN(4) == 0, UsesHTTP: random.IntN(3) == 0}
	switch random.IntN(8) {
	case 0: // The last large keys fill more than a page, so the hot small keys arrive in a later one.
		scan.Prefix, scan.AfterKey, scan.Limit = prefix, fmt.Sprintf("%slarge/%03d", prefix, largeKeyCount-12), 40*len(r.shards)
	case 1:
		scan.Prefix = prefix + "chain"
	case 2, 3:
		scan.AfterKey = r.formatPipelinedKey(uint32(random.IntN(len(r.shards))), "small", random.IntN(16))
	case 4, 5:
		scan.Limit = 1 + random.IntN(200)
	}
	return scan
}

func (r *run) readScan(ctx context.Context, random *rand.Rand, scan *Scan) error {
	ctx, cancel := context.WithTimeout(ctx, diffTimeout)
	defer cancel()
	options := client.ScanOptions{Prefix: []byte(scan.Prefix), AfterKey: []byte(scan.AfterKey), Limit: uint64(scan.Limit), KeysOnly: scan.KeysOnly}
	records := r.clients[random.IntN(clientCount)].Scan(ctx, options)
	if scan.UsesHTTP {
		records = r.scanThroughHTTP(ctx, r.drawHTTPAddress(random), options)
	}
	var converted []ScanRecord
	for record, err := range records {
		if err != nil {
			return err
		}
		converted = append(converted, ScanRecord{Key: string(record.Key)})
		if !scan.KeysOnly || len(record.Value) > 0 {
			converted[len(converted)-1].Value = hashValue(record.Value)
		}
	}
	scan.Records = converted
	return nil
}

func (r *run) runScanner(ctx context.Context) {
	random := r.newRandom("scanner", 0)
	for wait.Sleep(ctx, r.scaleInterval(drawDuration(random, 0, 400*time.Millisecond))) {
		if r.isPaused.Load() {
			continue
		}
		scan := r.drawScan(random)
		scan.Call = r.getTime()
		err := r.readScan(ctx, random, scan)
		for failureCount := 1; err != nil && failureCount < maxDiffRetries; failureCount++ {
			err = r.readScan(ctx, random, scan)
		}
		scan.Return = r.getTime()
		if err != nil {
			scan.Error = err.Error()
		}
		if ctx.Err() == nil {
			r.record(func(h *History) { h.Scans = append(h.Scans, scan) })
		}
	}
}

func (s *Scan) String() string {
	return fmt.Sprintf("scan at %s of prefix %q after %q with limit %d", s.Call, s.Prefix, s.AfterKey, s.Limit)
}

// coversKey reports whether the scan had to return key if it existed. A scan that reached its limit
// covers no key after its last.
func (s *Scan) coversKey(key string) bool {
	return strings.HasPrefix(key, s.Prefix) && key > s.AfterKey && (s.Limit == 0 || len(s.Records) < s.Limit || key <= s.Records[len(s.Records)-1].Key)
}

// matchesContents compares actual, the scan's records of one shard, with the contents of that shard.
func (s *Scan) matchesContents(actual, contents map[string]Hash) bool {
	expectedCount := 0
	for key, value := range contents {
		if !s.coversKey(key) {
			continue
		}
		if s.KeysOnly {
			value = Hash{}
		}
		if actualValue, found := actual[key]; !found || actualValue != value {
			return false
		}
		expectedCount++
	}
	return expectedCount == len(actual)
}

// findInexactScans returns the scans that equal the contents after no prefix of the pipelined writes that
// has all those acknowledged before the call, and none issued after the return. scans is in call order.
func (s *shardModel) findInexactScans(scans []*Scan) (inexact []*Scan, checkedCount int) {
	writes := slices.DeleteFunc(slices.Clone(s.writes), func(write *Write) bool {
		return !write.IsPipelined || write.Outcome != OutcomeChanged && write.Outcome != OutcomeUnknown
	})
	acknowledged := map[string]Hash{}
	for _, scan := range scans {
		issuedCount, acknowledgedCount := 0, 0
		for ; issuedCount < len(writes) && writes[issuedCount].Call <= scan.Return; issuedCount++ {
			if writes[issuedCount].Outcome == OutcomeUnknown {
				return inexact, checkedCount // The contents are not known from here on.
			}
			if writes[issuedCount].Return < scan.Call {
				acknowledgedCount = issuedCount + 1
			}
		}
		for _, write := range writes[:acknowledgedCount] {
			applyWrite(acknowledged, write)
		}
		actual := map[string]Hash{}
		for _, record := range scan.Records {
			if _, isInShard := s.entryIndexes[record.Key]; isInShard {
				actual[record.Key] = record.Value
			}
		}
		contents, concurrent := maps.Clone(acknowledged), writes[acknowledgedCount:issuedCount]
		for ; !scan.matchesContents(actual, contents); concurrent = concurrent[1:] {
			if len(concurrent) == 0 {
				inexact = append(inexact, scan)
				break
			}
			applyWrite(contents, concurrent[0])
		}
		writes = writes[acknowledgedCount:]
		checkedCount++
	}
	return inexact, checkedCount
}

func validateScans(m *model, verdict *Verdict) {
	var complete []*Scan
	httpCount := 0
	for _, scan := range m.Scans {
		if scan.Error != "" {
			if !isUnavailability(scan.Error) && m.isFaultFree(scan.Call, scan.Return) {
				verdict.addViolation("%s failed without a fault: %s", scan, scan.Error)
			}
			continue
		}
		complete = append(complete, scan)
		if scan.UsesHTTP {
			httpCount++
		}
		if scan.Limit != 0 && len(scan.Records) > scan.Limit {
			verdict.addViolation("%s returned %d records", scan, len(scan.Records))
		}
		for index, record := range scan.Records {
			if index > 0 && record.Key <= scan.Records[index-1].Key {
				verdict.addViolation("%s: key %s follows %s", scan, record.Key, scan.Records[index-1].Key)
			}
			if !slices.ContainsFunc(m.shards, func(s *shardModel) bool { _, found := s.entryIndexes[record.Key]; return found }) {
				verdict.addViolation("%s: key %s was never written", scan, record.Key)
			}
		}
	}
	for _, s := range m.shards {
		inexact, checkedCount := s.findInexactScans(complete)
		verdict.CheckedCount += checkedCount
		for _, scan := range inexact {
			verdict.addViolation("%s: its records of shard %d match no contents between its call and its return", scan, s.shard)
		}
	}
	verdict.Summary = fmt.Sprintf("%d scans, %d of them through HTTP; %d shard contents compared", len(complete), httpCount, verdict.CheckedCount)
	if httpCount == 0 {
		verdict.Status = StatusUnchecked
	}
}
