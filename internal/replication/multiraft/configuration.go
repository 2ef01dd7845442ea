package multiraft

import (
	"cmp"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// entryID identifies a log entry.
type entryID struct{ term, index uint64 }

// isBehind reports whether a log that ends at id is less up to date than one that ends at other.
func (id entryID) isBehind(other entryID) bool {
	return cmp.Or(cmp.Compare(id.term, other.term), cmp.Compare(id.index, other.index)) < 0
}

// configuration is a group's membership. It is immutable. Every change adds,
// promotes or removes one replica, and its log entry carries the whole result.
// A replica ID that has left a configuration never returns to a later one.
type configuration struct {
	// entry is the log entry that made the change; zero for the bootstrap configuration.
	entry            entryID
	voters, learners []ReplicaID
	// desired is the target when the change was proposed. It lets a leader finish a
	// repair without the metadata group, and keeps one with an older target from undoing it.
	desired placement
}

// placement is the list of nodes that should host a group. A higher version supersedes a lower one.
type placement struct {
	version uint64
	nodes   []NodeID
}

func (c *configuration) isVoter(id ReplicaID) bool   { return slices.Contains(c.voters, id) }
func (c *configuration) isLearner(id ReplicaID) bool { return slices.Contains(c.learners, id) }
func (c *configuration) isMember(id ReplicaID) bool  { return c.isVoter(id) || c.isLearner(id) }
func (c *configuration) listMembers() []ReplicaID    { return slices.Concat(c.voters, c.learners) }

// findReplica returns the member on node, or 0.
func (c *configuration) findReplica(node NodeID) ReplicaID {
	for _, members := range [][]ReplicaID{c.voters, c.learners} {
		for _, id := range members {
			if id.GetNodeID() == node {
				return id
			}
		}
	}
	return 0
}

func getQuorumSize(voterCount int) int { return voterCount/2 + 1 }

func (c *configuration) toConfState() *pb.ConfState {
	state := &pb.ConfState{}
	for _, id := range c.voters {
		state.Voters = append(state.Voters, uint64(id))
	}
	for _, id := range c.learners {
		state.Learners = append(state.Learners, uint64(id))
	}
	return pb.EnsureConfState(state)
}

// listChangesTo returns single changes that turn c into next. Additions come
// first, because Raft refuses a configuration without voters.
func (c *configuration) listChangesTo(next *configuration) []*pb.ConfChange {
	var changes []*pb.ConfChange
	appendChanges := func(kind pb.ConfChangeType, ids []ReplicaID, isUnchanged func(ReplicaID) bool) {
		for _, id := range ids {
			if !isUnchanged(id) {
				changes = append(changes, &pb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(id))})
			}
		}
	}
	appendChanges(pb.ConfChangeAddNode, next.voters, c.isVoter)
	appendChanges(pb.ConfChangeAddLearnerNode, next.learners, c.isLearner)
	appendChanges(pb.ConfChangeRemoveNode, c.listMembers(), next.isMember)
	return changes
}

// newChange returns the proposal that applies one change of the given kind to c.
func (c *configuration) newChange(kind pb.ConfChangeType, id ReplicaID, desired placement) *pb.ConfChange {
	isSubject := func(other ReplicaID) bool { return other == id }
	next := configuration{
		voters:   slices.DeleteFunc(slices.Clone(c.voters), isSubject),
		learners: slices.DeleteFunc(slices.Clone(c.learners), isSubject),
		desired:  desired,
	}
	switch kind {
	case pb.ConfChangeAddNode:
		next.voters = append(next.voters, id)
	case pb.ConfChangeAddLearnerNode:
		next.learners = append(next.learners, id)
	}
	return &pb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(id)), Context: appendConfiguration(nil, &next)}
}

// parseChangeEntry returns the configuration that a configuration entry establishes.
func parseChangeEntry(entry *pb.Entry) (*configuration, error) {
	var change pb.ConfChange
	if err := proto.Unmarshal(entry.GetData(), &change); err != nil {
		return nil, fmt.Errorf("configuration entry %d: %w", entry.GetIndex(), err)
	}
	decoder := wire.NewDecoder(change.GetContext())
	next := readConfiguration(&decoder)
	if err := decoder.Err(); err != nil {
		return nil, fmt.Errorf("configuration entry %d: %w", entry.GetIndex(), err)
	}
	next.entry = entryID{term: entry.GetTerm(), index: entry.GetIndex()}
	return next, nil
}

// readCount reads the length of a list whose elements take at least one byte each.
func readCount(decoder *wire.Decoder) int {
	count := decoder.ReadUvarint()
	if count > uint64(decoder.Len()) {
		decoder.Fail()
		return 0
	}
	return int(count)
}

func appendIDs[ID ReplicaID | NodeID](buffer []byte, ids []ID) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(len(ids)))
	for _, id := range ids {
		buffer = wire.AppendUvarints(buffer, uint64(id))
	}
	return buffer
}

func readIDs[ID ReplicaID | NodeID](decoder *wire.Decoder) []ID {
	var ids []ID
	for range readCount(decoder) {
		ids = append(ids, ID(decoder.ReadUvarint()))
	}
	return ids
}

func readEntryID(decoder *wire.Decoder) entryID {
	return entryID{term: decoder.ReadUvarint(), index: decoder.ReadUvarint()}
}

func appendConfiguration(buffer []byte, c *configuration) []byte {
	buffer = wire.AppendUvarints(buffer, c.entry.term, c.entry.index)
	buffer = appendIDs(appendIDs(buffer, c.voters), c.learners)
	return appendIDs(wire.AppendUvarints(buffer, c.desired.version), c.desired.nodes)
}

func readConfiguration(decoder *wire.Decoder) *configuration {
	return &configuration{
		entry:    readEntryID(decoder),
		voters:   readIDs[ReplicaID](decoder),
		learners: readIDs[ReplicaID](decoder),
		desired:  placement{decoder.ReadUvarint(), readIDs[NodeID](decoder)},
	}
}

func appendConfigurations(buffer []byte, list []*configuration) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(len(list)))
	for _, c := range list {
		buffer = appendConfiguration(buffer, c)
	}
	return buffer
}

func readConfigurations(decoder *wire.Decoder) []*configuration {
	var list []*configuration
	for range readCount(decoder) {
		list = append(list, readConfiguration(decoder))
	}
	return list
}

func listNodes(ids []ReplicaID) []NodeID {
	var nodes []NodeID
	for _, id := range ids {
		nodes = append(nodes, id.GetNodeID())
	}
	return nodes
}
