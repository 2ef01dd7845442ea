package multiraft

import (
	"cmp"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft/membership"
)

// entryID identifies a log entry.
type entryID struct{ term, index uint64 }

// isBehind reports whether a log that ends at id is less up to date than one that ends at other.
func (id entryID) isBehind(other entryID) bool {
	return cmp.Or(cmp.Compare(id.term, other.term), cmp.Compare(id.index, other.index)) < 0
}

// configuration is a group's membership with its origin. It is immutable. The log entry of a change carries the whole result.
type configuration struct {
	// entry is the log entry that made the change; zero for the bootstrap configuration.
	entry entryID
	membership.Configuration
	// desired is the target when the change was proposed. It lets a leader finish a
	// repair without the metadata group, and keeps one with an older target from undoing it.
	desired placement
}

// placement is the list of nodes that should host a group. A higher version supersedes a lower one.
type placement struct {
	version uint64
	nodes   []NodeID
	// standbyNodes should have a replica without a vote.
	standbyNodes []NodeID
}

// standbyNodeFlag marks a standby node in the encoded list of a placement's nodes.
const standbyNodeFlag = MaxNodeID + 1

func (p placement) listHosts() []NodeID {
	if len(p.standbyNodes) == 0 {
		return p.nodes
	}
	return slices.Concat(p.nodes, p.standbyNodes)
}

func (p placement) isStandby(id ReplicaID) bool {
	return slices.Contains(p.standbyNodes, id.GetNodeID())
}

func appendPlacement(buffer []byte, p placement) []byte {
	nodes := slices.Clip(p.nodes)
	for _, node := range p.standbyNodes {
		nodes = append(nodes, node|standbyNodeFlag)
	}
	return appendIDs(wire.AppendUvarints(buffer, p.version), nodes)
}

func readPlacement(decoder *wire.Decoder) placement {
	p := placement{version: decoder.ReadUvarint()}
	for _, node := range readIDs[NodeID](decoder) {
		if node&standbyNodeFlag == 0 {
			p.nodes = append(p.nodes, node)
		} else {
			p.standbyNodes = append(p.standbyNodes, node&MaxNodeID)
		}
	}
	return p
}

// newChange returns the proposal that changes c to next, which must be one Raft change away.
func (c *configuration) newChange(next membership.Configuration, desired placement) *pb.ConfChangeV2 {
	change := c.ListChangesTo(&next)[0]
	change.Context = appendConfiguration(nil, &configuration{Configuration: next, desired: desired})
	return change
}

// parseChangeEntry returns the configuration that a configuration entry establishes. Formats 1 to 3 have EntryConfChange.
func parseChangeEntry(entry *pb.Entry) (*configuration, error) {
	var change interface {
		proto.Message
		GetContext() []byte
	} = new(pb.ConfChangeV2)
	if entry.GetType() == pb.EntryConfChange {
		change = new(pb.ConfChange)
	}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, fmt.Errorf("configuration entry %d: %w", entry.GetIndex(), err)
	}
	decoder := wire.NewDecoder(change.GetContext())
	next := readConfiguration(&decoder)
	if err := cmp.Or(decoder.Err(), next.Validate()); err != nil {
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

// appendConfiguration starts the members with an empty list, where formats 1 to 3 have one or more voters and then the learners.
func appendConfiguration(buffer []byte, c *configuration) []byte {
	buffer = wire.AppendUvarints(buffer, c.entry.term, c.entry.index, 0)
	buffer = appendIDs(appendIDs(appendIDs(buffer, c.Members), c.Voters), c.OutgoingVoters)
	return appendPlacement(buffer, c.desired)
}

func readConfiguration(decoder *wire.Decoder) *configuration {
	c := &configuration{entry: readEntryID(decoder)}
	if c.Voters = readIDs[ReplicaID](decoder); len(c.Voters) > 0 {
		c.Members = slices.Concat(c.Voters, readIDs[ReplicaID](decoder))
	} else {
		c.Members, c.Voters, c.OutgoingVoters = readIDs[ReplicaID](decoder), readIDs[ReplicaID](decoder), readIDs[ReplicaID](decoder)
	}
	c.desired = readPlacement(decoder)
	return c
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

func listNodes(ids []ReplicaID) []NodeID { return membership.ListNodes(ids) }
