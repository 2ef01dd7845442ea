package registry

import (
	"context"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

// MaxDuration bounds a hold's limit and a reported lag.
const MaxDuration = 10 * 365 * 24 * time.Hour

// NewReportRequest authorizes and validates the report of a client, for Leader.UpdateSlots.
func NewReportRequest(ctx context.Context, report *rootdiffv1.ConsumerReport, shardCount uint32) (*peerpb.SlotRequest, error) {
	principal := auth.GetPrincipal(ctx)
	if err := principal.CheckFilter(auth.Read, report.Prefixes); err != nil {
		return nil, err
	}
	if err := validateLabels(report); err != nil {
		return nil, err
	}
	if err := validateShards(report, shardCount); err != nil {
		return nil, err
	}
	valid := copyReport(report)
	valid.Name, valid.SlotNameHash = strings.Clone(principal.QualifyConsumerName(report.Name)), wire.HashConsumerName(report.Name)
	valid.Instance, valid.ClaimedShards = wire.DescribeInstance(report.Instance, report.Prefixes), report.ClaimedShards
	valid.LagMs = min(report.LagMs, uint64(MaxDuration.Milliseconds()))
	return &peerpb.SlotRequest{Credential: auth.GetQuotaName(ctx), Report: valid, Filter: wire.DescribeInstance("", report.Prefixes)}, nil
}

// NewReopenRequest is NewReportRequest for the reopening of a slot. The leader checks the right to the consumer's name.
func NewReopenRequest(ctx context.Context, request *rootdiffv1.ReopenSlotRequest, shardCount uint32) (*peerpb.SlotRequest, error) {
	if err := auth.GetPrincipal(ctx).CheckRight(auth.Read); err != nil {
		return nil, err
	}
	valid := &rootdiffv1.ReopenSlotRequest{SlotNameHash: request.SlotNameHash, SlotNumber: request.SlotNumber, Shard: request.Shard}
	return &peerpb.SlotRequest{Credential: auth.GetQuotaName(ctx), Reopen: valid}, wire.ValidateShard(request.Shard, shardCount)
}

// copyReport leaves out the prefixes, the claims, and unknown fields, which may have any size. It shares the slices.
func copyReport(report *rootdiffv1.ConsumerReport) *rootdiffv1.ConsumerReport {
	return &rootdiffv1.ConsumerReport{
		Name: report.Name, Instance: report.Instance, ReporterId: report.ReporterId, Sequence: report.Sequence,
		ShardCount: report.ShardCount, BehindShardCount: report.BehindShardCount, LagMs: report.LagMs,
		IsLagUnknown: report.IsLagUnknown, IsAgeUnknown: report.IsAgeUnknown, IsFinal: report.IsFinal, IsTransient: report.IsTransient,
		Shards: report.Shards, Generations: report.Generations,
		SlotNameHash: report.SlotNameHash, SlotNumbers: report.SlotNumbers, SlotIndexes: report.SlotIndexes,
	}
}

func validateLabels(report *rootdiffv1.ConsumerReport) error {
	name, instance := report.Name, report.Instance
	if name == "" || max(len(name), len(instance)) > wire.MaxConsumerNameBytes || !utf8.ValidString(name) || !utf8.ValidString(instance) {
		return apierror.New(apierror.InvalidArgument, "consumer name and instance have %d and %d bytes, expected UTF-8 of 1 to %d and at most %[3]d",
			len(name), len(instance), wire.MaxConsumerNameBytes)
	}
	if strings.HasPrefix(strings.TrimSpace(instance), wire.GroupInstancePrefix) {
		return apierror.New(apierror.InvalidArgument, "consumer instance is %q, and the prefix %q is reserved for groups", instance, wire.GroupInstancePrefix)
	}
	return wire.ValidatePrefixes(report.Prefixes)
}

func validateShards(report *rootdiffv1.ConsumerReport, shardCount uint32) error {
	count, slotCount := len(report.Shards), len(report.SlotNumbers)
	for index, shard := range report.Shards {
		if shard >= shardCount || index > 0 && shard <= report.Shards[index-1] {
			return apierror.New(apierror.InvalidArgument, "the report has shard %d at index %d, expected ascending shards below %d", shard, index, shardCount)
		}
	}
	expectedIndexCount := 0
	if slotCount > 1 {
		expectedIndexCount = count
	}
	switch {
	case len(report.Generations) != count || len(report.ClaimedShards) > count || slotCount > count || len(report.SlotIndexes) != expectedIndexCount:
		return apierror.New(apierror.InvalidArgument,
			"the report has %d shards, %d generations, %d claims, %d slots and %d slot indexes, expected %[1]d generations, at most %[1]d claims and slots, and %[6]d indexes",
			count, len(report.Generations), len(report.ClaimedShards), slotCount, len(report.SlotIndexes), expectedIndexCount)
	case slices.ContainsFunc(report.SlotIndexes, func(index uint32) bool { return int64(index) >= int64(slotCount) }):
		return apierror.New(apierror.InvalidArgument, "the report has the slot index %d, expected less than %d", slices.Max(report.SlotIndexes), slotCount)
	case slices.ContainsFunc(report.SlotNumbers, func(number uint64) bool { return wire.SlotID{Number: number}.IsGroup() }):
		return apierror.New(apierror.InvalidArgument, "the report has an odd slot number, which is reserved for groups")
	}
	return nil
}
