package group

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const groupName = "archive"

func newTopology(shardCount uint32) *rootdiffv1.Topology {
	return &rootdiffv1.Topology{ClusterId: make([]byte, 16), ShardCount: shardCount}
}

func buildCursor(shard uint32, generation uint64) string {
	return string((&client.Doorbell{Shard: shard, Position: client.Position{Epoch: 1, Generation: generation}}).Cursor())
}

func getOldestGeneration(cursor string) uint64 {
	info, _ := client.ParseCursor(client.Cursor(cursor)) // The generation of "" is 0.
	return info.GetOldestGeneration()
}

func buildReceipt(lease *rootdiffv1.ShardLease, batchNumber, generation uint64) string {
	return wire.Receipt{Shard: lease.Shard, LeaseID: lease.Id, BatchNumber: batchNumber, Cursor: buildCursor(lease.Shard, generation)}.String()
}

// harness has one group, and replicates what a Service would.
type harness struct {
	*testing.T
	now           time.Time
	topology      *rootdiffv1.Topology
	coordinator   *Coordinator
	table         Table
	processCount  uint64
	entryCount    int
	forcedVersion uint64
	// assignmentByteCount is the encoded size of all answers.
	assignmentByteCount int
}

func newHarness(t *testing.T, shardCount uint32) *harness {
	h := &harness{T: t, now: time.Unix(1e9, 0), topology: newTopology(shardCount), table: Table{}}
	h.replaceCoordinator()
	return h
}

func (h *harness) replaceCoordinator() {
	h.coordinator = NewCoordinator(h.table.ListRecords(), h.forcedVersion, h.now)
}

// recoverMetadata continues from survivingTable, which is a clone of an earlier h.table.
func (h *harness) recoverMetadata(survivingTable Table) {
	h.now = h.now.Add(time.Second)
	h.table, h.forcedVersion = survivingTable, uint64(h.now.UnixMicro())
	h.replaceCoordinator()
}

// removeMember returns the refusal of the command.
func (h *harness) removeMember(id string) error {
	_, err := h.coordinator.RemoveMember(groupName, nil, id, h.now)
	h.saveChanges(false)
	return err
}

func (h *harness) saveChanges(isPeriodic bool) {
	if changes := h.coordinator.TakeChanges(isPeriodic, h.now); len(changes) > 0 {
		h.table.ApplyChanges(proto.CloneOf(&peerpb.MetadataEntry{GroupChanges: changes}).GroupChanges)
		h.entryCount++
	}
}

// applyRequest packs the messages as the Go client and a Service do, and replicates nothing.
func (h *harness) applyRequest(request *rootdiffv1.GroupHeartbeat) Result {
	request.Group = groupName
	request.Shards = slices.Compact(slices.Sorted(slices.Values(request.Shards)))
	valid, err := ValidateHeartbeat(wire.PackHeartbeat(request), h.topology)
	require.NoError(h, err)
	wire.UnpackHeartbeat(valid)
	result := h.coordinator.ApplyHeartbeats([]*rootdiffv1.GroupHeartbeat{valid}, h.topology, h.now)[0]
	if result.Assignment != nil {
		wire.PackAssignment(valid, result.Assignment)
		h.assignmentByteCount += proto.Size(result.Assignment)
		wire.UnpackAssignment(request, result.Assignment)
	}
	return result
}

func (h *harness) sendRequest(request *rootdiffv1.GroupHeartbeat) Result {
	result := h.applyRequest(request)
	if result.NeedsQuorum {
		h.saveChanges(false)
	}
	return result
}

func (h *harness) confirm(cursors ...string) error {
	return h.sendRequest(&rootdiffv1.GroupHeartbeat{IsConfirmation: true, Cursors: cursors}).Err
}

func (h *harness) getStatus() *rootdiffv1.ConsumerStatus {
	return h.coordinator.ListConsumers(h.now)[0]
}

func (h *harness) getCommittedShard(index int) *peerpb.GroupShard {
	return h.table[ID{groupName, wire.GroupInstancePrefix}].Shards[index]
}

// process is one run of a member with stored cursors and deferred confirmation.
type process struct {
	h                  *harness
	member, runID      string
	id, answerCount    uint64
	isFenced           bool
	isStandbyOnly      bool
	replacedID         uint64
	isStalled          bool
	defersConfirmation bool
	leases             wire.LeaseTable
	shards             []uint32
	blockers           []*rootdiffv1.BlockingMember
}

func (h *harness) newProcess(member string, isFenced bool) *process {
	h.processCount++
	return &process{h: h, member: member, runID: member, id: h.processCount, isFenced: isFenced}
}

// startProcess returns once the process has run for longer than any wait that a clock ends.
func (h *harness) startProcess(member string, isFenced bool) *process {
	p := h.newProcess(member, isFenced)
	h.runProcesses(3*recoveryDuration, p)
	return p
}

func (h *harness) runProcesses(duration time.Duration, processes ...*process) {
	for range duration / wire.GroupHeartbeatInterval {
		h.now = h.now.Add(wire.GroupHeartbeatInterval)
		for _, p := range processes {
			require.NoError(h, p.renew())
		}
	}
}

func (p *process) buildHeartbeat() *rootdiffv1.GroupHeartbeat {
	heartbeat := &rootdiffv1.GroupHeartbeat{Member: p.member, RunId: p.runID, StoresCursors: true, HasFencedSink: p.isFenced, ProcessId: p.id, AnswerCount: p.answerCount,
		IsStalled: p.isStalled, ReplacedProcessId: p.replacedID, DefersConfirmation: p.defersConfirmation, IsStandbyOnly: p.isStandbyOnly}
	p.leases.AddToHeartbeat(heartbeat, true)
	for _, lease := range heartbeat.Leases {
		if !lease.IsEnded {
			heartbeat.Shards = append(heartbeat.Shards, lease.Shard)
		}
	}
	return heartbeat
}

func (p *process) adoptAnswer(heartbeat *rootdiffv1.GroupHeartbeat, assignment *rootdiffv1.GroupAssignment) {
	if assignment.OtherProcessId != 0 {
		p.replacedID = assignment.OtherProcessId
		return
	}
	p.shards, _ = p.leases.AdoptLeases(heartbeat, assignment.Leases)
	p.blockers = assignment.BlockingMembers
	p.answerCount++
}

func (p *process) renew() error {
	heartbeat := p.buildHeartbeat()
	result := p.h.sendRequest(heartbeat)
	if result.Err == nil {
		p.adoptAnswer(heartbeat, result.Assignment)
		p.leases.ActivateLeases()
	}
	return result.Err
}

func (p *process) buildLastHeartbeat() *rootdiffv1.GroupHeartbeat {
	p.leases.EndLeases()
	heartbeat := p.buildHeartbeat()
	heartbeat.IsLast, heartbeat.IsLeaving = true, true
	return heartbeat
}

func (p *process) leave() { require.NoError(p.h, p.h.sendRequest(p.buildLastHeartbeat()).Err) }

// deliverBatch returns the receipt of a batch with changes.
func (p *process) deliverBatch(shard uint32, generation uint64) string {
	lease := p.leases.GetLease(shard)
	receipt := lease.NewReceipt(buildCursor(shard, generation))
	lease.RecordBatch(receipt, true)
	return receipt.String()
}

func (p *process) getCursor(shard uint32) string { return p.leases.GetLease(shard).Position.Cursor }
