package multiraft

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
)

// raftStorage is a replica's raft.Storage.
type raftStorage struct {
	*raftlog.Group
	replica *replica
}

// logReadFailure is the panic value that carries a read error out of Raft.
type logReadFailure struct{ err error }

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return s.replica.getHardState(), s.replica.configuration.ToConfState(), nil
}

// LastIndex hides the entries of the fast path until they are replayed.
func (s raftStorage) LastIndex() (uint64, error) {
	if fastPath := s.replica.fastPath; fastPath.isActive {
		return fastPath.nodeLastEntry.index, nil
	}
	return s.Group.LastIndex()
}

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*pb.Entry, error) {
	if s.replica.isAnsweringHeartbeat {
		maxBytes = 0 // One entry.
	}
	if r := s.replica; r.leadership != nil && low <= r.commitIndex && s.IsEvicted(low) {
		return r.takeColdEntries(low, high, maxBytes), nil
	}
	entries, err := s.Group.Entries(low, high, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) {
		panic(logReadFailure{fmt.Errorf("group %d: read entries [%d, %d): %w", s.replica.slot.id, low, high, err)})
	}
	return entries, err
}

// Snapshot returns only a lower bound on the index; the data travels outside Raft.
func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	return newSnapshotPlaceholder(max(s.replica.getBaseIndex(), s.replica.getTruncatableIndex())), nil
}

func newSnapshotPlaceholder(index uint64) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(index)}}
}

func (r *replica) getHardState() *pb.HardState {
	return &pb.HardState{Term: new(r.term), Vote: new(r.vote), Commit: new(r.commitIndex)}
}

// getBaseIndex returns the index before the log's first entry.
func (r *replica) getBaseIndex() uint64 {
	firstIndex, _ := r.log.FirstIndex()
	return firstIndex - 1
}
