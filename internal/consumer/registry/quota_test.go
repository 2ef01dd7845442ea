package registry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

func TestCredentialGetsHalfOfTheRecords(t *testing.T) {
	runFixture(t, func(f *fixture) {
		sendReport := func(credential string) string {
			response, err := f.sendReportAs(auth.Principal{Name: credential, Rights: auth.Read}, &rootdiffv1.ConsumerReport{Name: credential, Instance: "excess"})
			require.NoError(f, err)
			return response.Problem
		}
		require.NoError(f, f.leader.runTransaction(f.Context(), func(t *transaction) error {
			for index := range maxRecordCountPerCredential + 10 {
				t.applyReport(&peerpb.SlotRequest{Credential: "dock", Report: &rootdiffv1.ConsumerReport{Name: "dock", Instance: fmt.Sprint(index)}})
			}
			return nil
		}))
		require.Contains(f, sendReport("dock"), "no room")
		require.Empty(f, sendReport("billing"))
		require.Len(f, f.table.ListRecords(), maxRecordCountPerCredential+1)
		time.Sleep(offlineTimeout)
		require.Empty(f, sendReport("dock"), "an offline consumer without a hold makes room")
		require.Len(f, f.table.ListRecords(), maxRecordCountPerCredential+1)
		require.Len(f, f.leader.listInstances("billing"), 1)
	})
}

func TestInvalidReportIsRefused(t *testing.T) {
	ctx := auth.WithPrincipal(t.Context(), auth.Unrestricted)
	for name, damage := range map[string]func(*rootdiffv1.ConsumerReport){
		"no name":               func(r *rootdiffv1.ConsumerReport) { r.Name = "" },
		"instance of a group":   func(r *rootdiffv1.ConsumerReport) { r.Instance = " group" },
		"unknown shard":         func(r *rootdiffv1.ConsumerReport) { r.Shards = []uint32{0, testShardCount} },
		"repeated shard":        func(r *rootdiffv1.ConsumerReport) { r.Shards = []uint32{1, 1} },
		"missing generation":    func(r *rootdiffv1.ConsumerReport) { r.Generations = r.Generations[:1] },
		"excess claims":         func(r *rootdiffv1.ConsumerReport) { r.ClaimedShards = []uint32{0, 1, 1} },
		"missing slot indexes":  func(r *rootdiffv1.ConsumerReport) { r.SlotNumbers = []uint64{2, 4} },
		"slot index past slots": func(r *rootdiffv1.ConsumerReport) { r.SlotNumbers, r.SlotIndexes = []uint64{2, 4}, []uint32{0, 2} },
		"slot of a group":       func(r *rootdiffv1.ConsumerReport) { r.SlotNumbers = []uint64{3} },
	} {
		report := newClaim(1, 2, 10)
		damage(report)
		_, err := NewReportRequest(ctx, report, testShardCount)
		require.ErrorIs(t, err, apierror.InvalidArgument, name)
	}
}

func TestUnknownFieldsOfAReportAreDropped(t *testing.T) {
	report := newClaim(1, 2, 10)
	report.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1<<20)))
	request, err := NewReportRequest(auth.WithPrincipal(t.Context(), auth.Unrestricted), report, testShardCount)
	require.NoError(t, err)
	require.Less(t, proto.Size(request), 100)
}

func TestEachSlotOfARunCountsAsARecord(t *testing.T) {
	runFixture(t, func(f *fixture) {
		require.NoError(f, f.leader.runTransaction(f.Context(), func(t *transaction) error {
			for index := range uint64(maxRecordCountPerCredential/2 + 10) {
				t.applyReport(&peerpb.SlotRequest{Credential: "dock", Filter: fmt.Sprint(index), Report: &rootdiffv1.ConsumerReport{
					Name: "dock", ReporterId: index, Shards: []uint32{0, 1}, Generations: []uint64{0, 0},
					SlotNumbers: []uint64{4 * index, 4*index + 2}, SlotIndexes: []uint32{0, 1}}})
			}
			return nil
		}))
		require.Equal(f, maxRecordCountPerCredential/2, len(f.table.ListRecords()))
	})
}
