package group

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/consumer/metadata"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	// maxEntryBytes is exceeded by at most one group.
	maxEntryBytes = 2 << 20
	// maxProblemCount bounds the blocking members that the status of the cluster names.
	maxProblemCount = 16
	// maxQueueTime is the wait for the coordinator after which heartbeats are refused. Their save waits in the same queue twice,
	// so their members would no longer get the answers.
	maxQueueTime = wire.GroupHeartbeatTimeout / 4
	// removalTimeout bounds the wait of a removal for the standby site.
	removalTimeout = 5 * time.Second
)

// Service replicates the decisions of a Coordinator during one term of metadata leadership. It is safe for concurrent use.
type Service struct {
	term          context.Context
	leader        metadata.Leader
	listCommitted func() []*peerpb.GroupRecord
	clock         metadata.Clock
	// saveSemaphore has one slot, and keeps the changes in order. It precedes mutex.
	saveSemaphore chan struct{}
	// nextSave, unless nil, has not yet taken its changes.
	nextSave atomic.Pointer[sharedSave]

	mutex       sync.Mutex // Guards coordinator.
	coordinator *Coordinator
}

// sharedSave is one call of saveChanges for all the answers that precede it. The results are set when done closes.
type sharedSave struct {
	done         chan struct{}
	hasCommitted bool
	err          error
}

// NewService starts a term, which ends with term. listCommitted returns the records of this node's Table, and bound is this node's.
func NewService(term context.Context, leader metadata.Leader, listCommitted func() []*peerpb.GroupRecord, bound metadata.ClockBound) *Service {
	records, now := listCommitted(), time.Now()
	bound.AddRecords(nil, records, now)
	clock := metadata.NewClock(bound.GetUnixMs(now), now)
	coordinator := NewCoordinator(records, getForcedVersion(leader.GetState()), clock.GetOrigin())
	coordinator.isUnconfirmed = true // An earlier term may have ended before it saved the effects of the confirmation, so runLocked repeats them.
	return &Service{term: term, leader: leader, listCommitted: listCommitted, clock: clock, coordinator: coordinator, saveSemaphore: make(chan struct{}, 1)}
}

// getForcedVersion ignores a recovery before format version 5. No record accounts for it, although the groups have run since.
func getForcedVersion(state *peerpb.ClusterState) uint64 {
	if state == nil || state.IsUnconfirmed == nil {
		return 0
	}
	return state.ForcedVersion
}

// runLocked passes action the time of the term.
func (s *Service) runLocked(action func(now time.Time)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.coordinator.isUnconfirmed && !s.leader.GetState().GetIsUnconfirmed() {
		s.coordinator.confirmMetadata()
	}
	action(s.clock.ConvertTime(time.Now()))
}

// CoordinateGroups answers the heartbeats that a Forwarder has collected.
func (s *Service) CoordinateGroups(ctx context.Context, request *peerpb.GroupHeartbeats) (*peerpb.GroupAssignments, error) {
	state := s.leader.GetState()
	topology := &rootdiffv1.Topology{ShardCount: state.Config.ShardCount, FormerShardCounts: state.FormerShardCounts, RecoveryGenerations: metadata.ListRecoveryGenerations(state)}
	var results []Result
	ids := listGroupIDs(request.Heartbeats)
	for _, heartbeat := range request.Heartbeats {
		wire.UnpackHeartbeat(heartbeat)
	}
	queuedAt, queueTime := time.Now(), time.Duration(0)
	s.runLocked(func(now time.Time) {
		if queueTime = time.Since(queuedAt); queueTime > maxQueueTime {
			return
		}
		s.coordinator.standbyIndex = s.leader.GetStandbyIndex()
		results = s.coordinator.applyHeartbeats(request.Heartbeats, ids, topology, now)
	})
	if queueTime > maxQueueTime {
		return nil, apierror.New(apierror.Overloaded, "the heartbeats have waited %s for the coordinator, expected at most %s", queueTime.Round(time.Millisecond), maxQueueTime)
	}
	if slices.ContainsFunc(results, func(result Result) bool { return result.NeedsQuorum }) {
		if err := s.commitAnswers(ctx); err != nil {
			return nil, err
		}
	}
	response := &peerpb.GroupAssignments{Results: make([]*peerpb.GroupResult, len(results))}
	for index, result := range results {
		wire.PackAssignment(request.Heartbeats[index], result.Assignment)
		response.Results[index] = &peerpb.GroupResult{Assignment: result.Assignment}
		if result.Err != nil {
			refusal := apierror.Convert(result.Err)
			response.Results[index].Error = &rootdiffv1.Error{Code: string(refusal.Code), Message: refusal.Message}
		}
	}
	return response, nil
}

// commitAnswers returns nil once all earlier changes are replicated, and a quorum has confirmed this leader.
func (s *Service) commitAnswers(ctx context.Context) error {
	save := s.joinNextSave()
	<-save.done
	if save.hasCommitted || save.err != nil {
		return save.err
	}
	return s.leader.ConfirmLeadership(ctx)
}

// joinNextSave runs the next save unless another caller does. So each waits for the running save and one more, however many wait.
func (s *Service) joinNextSave() *sharedSave {
	save := &sharedSave{done: make(chan struct{})}
	for !s.nextSave.CompareAndSwap(nil, save) {
		if other := s.nextSave.Load(); other != nil {
			return other
		}
	}
	defer close(save.done)
	s.saveSemaphore <- struct{}{}
	defer func() { <-s.saveSemaphore }()
	s.nextSave.Store(nil)
	save.hasCommitted, save.err = s.saveChanges(false)
	return save
}

// saveChanges requires saveSemaphore, and fails only at the end of the term.
func (s *Service) saveChanges(isPeriodic bool) (hasCommitted bool, _ error) {
	var changes []*peerpb.GroupChange
	s.runLocked(func(now time.Time) { changes = s.coordinator.TakeChanges(isPeriodic, now) })
	for len(changes) > 0 {
		entry := &peerpb.MetadataEntry{}
		for entryBytes := 0; len(changes) > 0 && entryBytes < maxEntryBytes; changes = changes[1:] {
			entry.GroupChanges, entryBytes = append(entry.GroupChanges, changes[0]), entryBytes+proto.Size(changes[0])
		}
		// The changes exist nowhere else, and repeating an entry is harmless.
		for err := s.leader.Propose(s.term, entry); err != nil; err = s.leader.Propose(s.term, entry) {
			if !wait.Sleep(s.term, batchWindow) {
				return false, err
			}
		}
		hasCommitted = true
	}
	appliedIndex := s.leader.GetAppliedIndex()
	s.runLocked(func(time.Time) { s.coordinator.recordDropIndexes(appliedIndex) })
	return hasCommitted, nil
}

// RunRound samples the shards' generations and replicates what is due. The leader calls it after each heartbeat interval.
func (s *Service) RunRound() {
	if generations := metadata.ListGenerations(s.leader); len(generations) > 0 {
		s.runLocked(func(now time.Time) { s.coordinator.RecordGenerations(generations, now) })
	}
	var saveCount int
	s.runLocked(func(now time.Time) { saveCount = s.coordinator.countDueSaves(now) })
	// Groups that have started together are due together. Heartbeats are answered between the saves.
	for range saveCount {
		s.saveSemaphore <- struct{}{}
		_, err := s.saveChanges(true)
		<-s.saveSemaphore
		if err != nil {
			return // The term has ended.
		}
	}
}

// ListConsumers returns the groups in any order, without their holds and expiry.
func (s *Service) ListConsumers() (consumers []*rootdiffv1.ConsumerStatus) {
	s.runLocked(func(now time.Time) { consumers = s.coordinator.ListConsumers(now) })
	return consumers
}

// ListProblems describes the members for which shards wait.
func (s *Service) ListProblems() (problems []string) {
	for _, consumer := range s.ListConsumers() {
		for _, blocker := range consumer.BlockingMembers {
			problems = append(problems, wire.DescribeBlockingMember(consumer.Name, blocker.Member, len(blocker.Shards)))
		}
	}
	slices.Sort(problems)
	if excess := len(problems) - maxProblemCount; excess > 0 {
		problems = append(problems[:maxProblemCount], fmt.Sprintf(`groups wait for %d further members; see "rootdiff consumer list"`, excess))
	}
	return problems
}

// Slot is what a hold must keep for one group.
type Slot struct {
	Name, Instance string
	ID             wire.SlotID
	Shards         []uint32
	// FromGenerations is parallel to Shards. It has the oldest generation that each committed cursor needs, or 0.
	FromGenerations []uint64
	// ReportedUnixMs is the last request of any member.
	ReportedUnixMs int64
}

// ListSlots returns a slot for each committed group.
func (s *Service) ListSlots() (slots []Slot) {
	for _, record := range s.listCommitted() {
		slot := Slot{Name: record.Name, Instance: record.Instance, ID: wire.NewGroupSlotID(record.Name, record.Instance), ReportedUnixMs: record.ContactUnixMs}
		for _, shard := range record.Shards {
			if !shard.IsVacated {
				slot.Shards, slot.FromGenerations = append(slot.Shards, shard.Shard), append(slot.FromGenerations, shard.Generation)
			}
		}
		s.runLocked(func(time.Time) {
			if g := s.coordinator.groups[getRecordID(record)]; g != nil {
				slot.ReportedUnixMs = g.contactAt.UnixMilli()
			}
		})
		slots = append(slots, slot)
	}
	return slots
}

// RemoveGroups forgets the groups among consumers, with their cursors.
func (s *Service) RemoveGroups(ctx context.Context, consumers []*rootdiffv1.ConsumerStatus) error {
	s.runLocked(func(time.Time) {
		s.coordinator.standbyIndex = s.leader.GetStandbyIndex()
		for _, consumer := range consumers {
			s.coordinator.RemoveGroup(ID{consumer.Name, consumer.Instance})
		}
	})
	for deadline := time.Now().Add(removalTimeout); ; {
		var refusal error
		s.runLocked(func(time.Time) {
			s.coordinator.standbyIndex = s.leader.GetStandbyIndex()
			for _, consumer := range consumers {
				refusal = cmp.Or(refusal, s.coordinator.finishRemoval(ID{consumer.Name, consumer.Instance}))
			}
		})
		if err := s.commitAnswers(ctx); err != nil || refusal == nil || time.Now().After(deadline) || !wait.Sleep(ctx, batchWindow) {
			return cmp.Or(err, refusal)
		}
	}
}

// RemoveMember serves a request that names a member. It waits for the membership of one that has just stopped to expire.
func (s *Service) RemoveMember(ctx context.Context, request *rootdiffv1.RemoveConsumerRequest) (*rootdiffv1.RemoveConsumerResponse, error) {
	response, deadline := &rootdiffv1.RemoveConsumerResponse{}, time.Now().Add(wire.GroupLeaseDuration+wire.GroupHeartbeatInterval)
	for {
		var refusal error
		s.runLocked(func(now time.Time) {
			response.Consumers, refusal = s.coordinator.RemoveMember(request.Name, request.Instance, request.Member, now)
		})
		if errors.Is(refusal, apierror.ConditionFailed) && time.Now().Before(deadline) && wait.Sleep(ctx, batchWindow) {
			continue
		}
		if err := s.commitAnswers(ctx); err != nil {
			return nil, err
		}
		return response, refusal
	}
}
