package registry

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/group"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/metadata"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

const (
	testShardCount = 2
	testRetention  = 100 * time.Second
	testName       = "customs"
	// closingDuration suffices for a silent slot to close, and its range to narrow.
	closingDuration = minSilenceLimit + 5*time.Second
)

// testShard has a generation, and the holds that it has applied at slotGeneration.
type testShard struct {
	generation, slotGeneration uint64
	holds                      wire.HoldTable
	// isCutOff keeps the shard from applying newer holds.
	isCutOff bool
}

// fixture is a metadata group, its shards and its groups. It implements metadata.Leader and Groups.
type fixture struct {
	*testing.T
	leader  *Leader
	table   *Table
	endTerm context.CancelFunc

	mutex      sync.Mutex // Guards the fields below.
	state      *peerpb.ClusterState
	shards     [testShardCount]testShard
	groups     []group.Slot
	entryCount int
	// lacksQuorum fails every proposal and confirmation.
	lacksQuorum bool
}

func runFixture(t *testing.T, test func(*fixture)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := &fixture{T: t, table: NewTable(nil), endTerm: func() {}, state: &peerpb.ClusterState{
			Version: 1, Shards: make([]*peerpb.PlacementRecord, testShardCount),
			Config: &rootdiffv1.ClusterConfig{ShardCount: testShardCount, RetentionMs: uint64(testRetention.Milliseconds())},
		}}
		f.changeLeader()
		test(f)
	})
}

// changeLeader starts a term that knows only what is committed.
func (f *fixture) changeLeader() {
	f.endTerm()
	synctest.Wait()
	var term context.Context
	term, f.endTerm = context.WithCancel(f.Context())
	f.leader = NewLeader(term, f, f.table, f, metadata.ClockBound{}, slog.New(slog.DiscardHandler))
	go f.leader.Run(time.Second)
}

func (f *fixture) runLocked(action func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	action()
}

func (f *fixture) GetState() (state *peerpb.ClusterState) {
	f.runLocked(func() { state = f.state })
	return state
}

func (f *fixture) GetAppliedIndex() uint64 { return 0 }
func (f *fixture) GetStandbyIndex() uint64 { return 0 }

func (f *fixture) ConfirmLeadership(context.Context) (err error) {
	f.runLocked(func() {
		if f.lacksQuorum {
			err = apierror.New(apierror.NotLeader, "injected")
		}
	})
	return err
}

func (f *fixture) Propose(ctx context.Context, entry *peerpb.MetadataEntry) error {
	if err := f.ConfirmLeadership(ctx); err != nil {
		return err
	}
	entry = proto.CloneOf(entry)
	f.runLocked(func() {
		f.entryCount++
		f.table.ApplyEntry(entry)
		if entry.Delta != nil {
			f.state = proto.CloneOf(f.state)
			f.state.Version++
			f.state.Holds = &peerpb.HoldSet{Version: f.state.Version, Records: entry.Delta.Holds.Records}
		}
	})
	return nil
}

// applyHolds requires the mutex.
func (f *fixture) applyHolds(shard *testShard) {
	if !shard.isCutOff && shard.holds.Version < f.state.Holds.GetVersion() {
		shard.holds, shard.slotGeneration = BuildHoldTable(f.state.Holds), shard.generation
	}
}

func (f *fixture) ListNodeReports() map[uint32]*peerpb.NodeReport {
	report := &peerpb.NodeReport{}
	f.runLocked(func() {
		for index := range f.shards {
			shard := &f.shards[index]
			f.applyHolds(shard)
			report.Replicas = append(report.Replicas, &peerpb.ReplicaReport{Group: uint32(index), SlotVersion: shard.holds.Version,
				SlotGeneration: shard.slotGeneration})
		}
	})
	return map[uint32]*peerpb.NodeReport{1: report}
}

func (f *fixture) ListSlots() (slots []group.Slot) {
	f.runLocked(func() { slots = slices.Clone(f.groups) })
	return slots
}

func (f *fixture) ListConsumers() (consumers []*rootdiffv1.ConsumerStatus) {
	for _, slot := range f.ListSlots() {
		consumers = append(consumers, &rootdiffv1.ConsumerStatus{Name: slot.Name, Instance: slot.Instance, IsGroup: true})
	}
	return consumers
}

func (f *fixture) RemoveGroups(context.Context, []*rootdiffv1.ConsumerStatus) error {
	f.runLocked(func() { f.groups = nil })
	return nil
}

// advanceShards moves every shard to generation.
func (f *fixture) advanceShards(generation uint64) {
	f.runLocked(func() {
		for index := range f.shards {
			f.applyHolds(&f.shards[index])
			f.shards[index].generation = generation
		}
	})
}

// readRoot returns the generation of a shard, if that serves slot.
func (f *fixture) readRoot(shardID uint32, slot wire.SlotID) (generation uint64, isServed bool) {
	f.runLocked(func() {
		shard := &f.shards[shardID]
		f.applyHolds(shard)
		generation, isServed = shard.generation, !slices.Contains(shard.holds.NameHashes, slot.NameHash) ||
			slices.ContainsFunc(shard.holds.OpenSlots, func(open wire.OpenSlot) bool { return open.ID == slot && open.Shards.HasShard(shardID) })
	})
	return generation, isServed
}

func (f *fixture) isOpen(shard uint32, slotNumber uint64) bool {
	_, isServed := f.readRoot(shard, newSlot(slotNumber))
	return isServed
}

func (f *fixture) isHeld(shard uint32, generation uint64) bool {
	return containsRoot(BuildHoldTable(f.GetState().Holds), shard, generation)
}

func containsRoot(table wire.HoldTable, shard uint32, generation uint64) bool {
	return slices.ContainsFunc(table.ByShard[shard], func(hold wire.Hold) bool { return hold.FromGeneration <= generation && generation <= hold.ToGeneration })
}

// requireHeldRoots compares the ranges of shard 0, as pairs of generations.
func (f *fixture) requireHeldRoots(expected ...uint64) {
	f.Helper()
	var actual []uint64
	for _, hold := range BuildHoldTable(f.GetState().Holds).ByShard[0] {
		actual = append(actual, hold.FromGeneration, hold.ToGeneration)
	}
	require.Equal(f, expected, actual)
}

func (f *fixture) placeHold() *rootdiffv1.HoldConsumerResponse {
	f.Helper()
	response, err := f.leader.HoldConsumer(f.Context(), &rootdiffv1.HoldConsumerRequest{Name: testName, LimitMs: uint64(time.Hour.Milliseconds())})
	require.NoError(f, err)
	return response
}

func newSlot(number uint64) wire.SlotID {
	return wire.SlotID{NameHash: wire.HashConsumerName(testName), Number: number}
}

// newReport returns a report of all shards that claims none.
func newReport(runID, slotNumber, generation uint64) *rootdiffv1.ConsumerReport {
	return &rootdiffv1.ConsumerReport{
		Name: testName, ReporterId: runID, ShardCount: testShardCount,
		Shards: []uint32{0, 1}, Generations: []uint64{generation, generation}, SlotNumbers: []uint64{slotNumber},
	}
}

func newClaim(runID, slotNumber, generation uint64) *rootdiffv1.ConsumerReport {
	report := newReport(runID, slotNumber, generation)
	report.ClaimedShards = report.Shards
	return report
}

func (f *fixture) sendReportAs(principal auth.Principal, report *rootdiffv1.ConsumerReport) (*rootdiffv1.ReportConsumerResponse, error) {
	request, err := NewReportRequest(auth.WithPrincipal(f.Context(), principal), proto.CloneOf(report), testShardCount)
	if err != nil {
		return nil, err
	}
	response, err := f.leader.UpdateSlots(f.Context(), request)
	return response.GetReport(), err
}

// sendReport returns the fenced shards.
func (f *fixture) sendReport(report *rootdiffv1.ConsumerReport) []uint32 {
	f.Helper()
	response, err := f.sendReportAs(auth.Unrestricted, report)
	require.NoError(f, err)
	require.Empty(f, response.Problem)
	return response.FencedShards
}

// keepReporting repeats report for duration.
func (f *fixture) keepReporting(report *rootdiffv1.ConsumerReport, duration time.Duration) {
	for range duration / time.Second {
		require.Empty(f, f.sendReport(report))
		time.Sleep(time.Second)
	}
}

func (f *fixture) reopenSlot(principal auth.Principal, slot wire.SlotID, shard uint32) (isOpen bool, _ error) {
	reopen := &rootdiffv1.ReopenSlotRequest{SlotNameHash: slot.NameHash, SlotNumber: slot.Number, Shard: shard}
	request, err := NewReopenRequest(auth.WithPrincipal(f.Context(), principal), reopen, testShardCount)
	require.NoError(f, err)
	response, err := f.leader.UpdateSlots(f.Context(), request)
	return response.GetReopen().GetIsOpen(), err
}

func (f *fixture) getInstance() *rootdiffv1.ConsumerStatus {
	f.Helper()
	consumers := f.leader.ListConsumers()
	require.Len(f, consumers, 1)
	return consumers[0]
}
