package traffic

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// MergeKeys sums the elements with the same key, and returns the limit busiest, in descending order.
func MergeKeys(keys []*rootdiffv1.KeyTraffic, limit int) []*rootdiffv1.KeyTraffic {
	sums := map[string]*rootdiffv1.KeyTraffic{}
	for _, key := range keys {
		sum := getOrCreate(sums, string(key.Key))
		sum.Key = key.Key
		sum.ReadCount += key.ReadCount
		sum.WriteCount += key.WriteCount
		sum.WriteBytes += key.WriteBytes
		sum.SampleCount += key.SampleCount
	}
	return slices.SortedFunc(maps.Values(sums), func(left, right *rootdiffv1.KeyTraffic) int {
		return cmp.Or(cmp.Compare(estimateMinimum(right), estimateMinimum(left)), bytes.Compare(left.Key, right.Key))
	})[:min(limit, len(sums))]
}

// estimateMinimum leaves one sample out. On a busy node any key can get one, which then stands for thousands of accesses.
func estimateMinimum(key *rootdiffv1.KeyTraffic) uint64 {
	count := key.ReadCount + key.WriteCount
	return count - count/max(key.SampleCount, 1)
}

// MergeTokens is MergeKeys for tokens. One request may write many records, so the larger of the two counts decides.
func MergeTokens(tokens []*rootdiffv1.TokenTraffic, limit int) []*rootdiffv1.TokenTraffic {
	sums := map[string]*rootdiffv1.TokenTraffic{}
	for _, token := range tokens {
		sum := getOrCreate(sums, token.Name)
		sum.Name = token.Name
		sum.RequestCount += token.RequestCount
		sum.FailureCount += token.FailureCount
		sum.WriteCount += token.WriteCount
		sum.WriteBytes += token.WriteBytes
	}
	return slices.SortedFunc(maps.Values(sums), func(left, right *rootdiffv1.TokenTraffic) int {
		return cmp.Or(cmp.Compare(max(right.RequestCount, right.WriteCount), max(left.RequestCount, left.WriteCount)), cmp.Compare(left.Name, right.Name))
	})[:min(limit, len(sums))]
}
