package shard

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/replication/operation"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// replicatedShard has replicas whose log the test drives. It runs in virtual time.
type replicatedShard struct {
	*testing.T
	// nodes has the leader first. A node may lag behind log.
	nodes []*fixture
	term  uint64
	log   []multiraft.Entry
	// proposals holds the leader's uncommitted entries.
	proposals []multiraft.Proposal
	// onCommit, if set, follows the leader's application of each entry.
	onCommit      func(multiraft.Entry)
	writeSequence uint64
}

func newReplicatedShard(t *testing.T, nodeCount int) *replicatedShard {
	s := &replicatedShard{T: t, term: 1, log: []multiraft.Entry{{Term: 1, Index: 1}}}
	for index := range nodeCount {
		s.nodes = append(s.nodes, newFixture(t))
		s.nodes[index].replica.SetLeader(index == 0)
	}
	t.Cleanup(func() { s.getLeader().SetLeader(false) })
	return s
}

func (s *replicatedShard) getLeader() *Replica { return s.nodes[0].replica }

func (s *replicatedShard) catchUp(node *fixture) {
	if entries := s.log[node.index:]; len(entries) > 0 {
		require.NoError(s, node.replica.Apply(entries))
		node.index = uint64(len(s.log))
	}
}

// takeProposal returns the leader's wakeAfter.
func (s *replicatedShard) takeProposal() time.Duration {
	proposal, wakeAfter := s.getLeader().TakeProposal(time.Now())
	if proposal.Data != nil {
		s.proposals = append(s.proposals, proposal)
	}
	return wakeAfter
}

// commitProposal commits the oldest proposal, if there is one.
func (s *replicatedShard) commitProposal() {
	if len(s.proposals) > 0 {
		proposal := s.proposals[0]
		s.proposals = s.proposals[1:]
		s.commitEntry(proposal)
	}
}

func (s *replicatedShard) commitEntry(proposal multiraft.Proposal) {
	entry := multiraft.Entry{Term: s.term, Index: uint64(len(s.log)) + 1, Data: proposal.Data}
	s.log = append(s.log, entry)
	s.nodes[0].index, entry.Context = entry.Index, proposal.Context
	require.NoError(s, s.getLeader().Apply([]multiraft.Entry{entry}))
	if s.onCommit != nil {
		s.onCommit(entry)
	}
	synctest.Wait()
}

// runRound proposes and commits one entry, and takes a millisecond.
func (s *replicatedShard) runRound() {
	s.takeProposal()
	s.commitProposal()
	time.Sleep(time.Millisecond)
	synctest.Wait()
}

// changeLeader elects the node at index. The first committedCount proposals of the former leader commit without its knowledge.
func (s *replicatedShard) changeLeader(index, committedCount int) {
	s.getLeader().SetLeader(false)
	s.nodes[0], s.nodes[index] = s.nodes[index], s.nodes[0]
	s.catchUp(s.nodes[0])
	for _, proposal := range s.proposals[:committedCount] {
		s.commitEntry(multiraft.Proposal{Data: proposal.Data})
	}
	s.term, s.proposals = s.term+1, nil
	s.commitEntry(multiraft.Proposal{})
	s.getLeader().SetLeader(true)
}

// restartFollower drops what the node has not flushed. With fromSnapshot it then fetches the leader's last flush.
func (s *replicatedShard) restartFollower(node *fixture, fromSnapshot bool) {
	require.NoError(s, node.replica.Close())
	if fromSnapshot && s.getLeader().GetDurableIndex() > node.replica.GetDurableIndex() {
		var snapshot bytes.Buffer
		_, err := s.getLeader().WriteSnapshot(&snapshot)
		require.NoError(s, err)
		node.restoreFrom(s.nodes[0], &snapshot)
	}
	var err error
	node.replica, err = node.manager.openReplica(0, node)
	require.NoError(s, err)
	node.index = node.replica.GetDurableIndex()
}

// proposeWrite queues an outside write in a session of its own. An empty value deletes key.
func (s *replicatedShard) proposeWrite(key, value string) *completion {
	s.writeSequence++
	write := newPut(key, value)
	if value == "" {
		write.Kind = wire.OperationDelete
	}
	command := newCommand(0, 1, write)
	copy(command.Session[:], wire.AppendUvarints(nil, s.writeSequence))
	return s.nodes[0].propose(command)
}

func (s *replicatedShard) readContents(replica *Replica) map[string]string {
	contents := map[string]string{}
	for request := (history.DiffRequest{To: replica.store.GetCurrentRoot()}); ; {
		page, err := replica.store.ReadDiffPage(request)
		require.NoError(s, err)
		for _, change := range decodeChanges(page.Changes) {
			contents[string(change.Key)] = string(change.Value)
		}
		if request.AfterKey = page.LastKey; page.Done {
			return contents
		}
	}
}

// pendingCall is one attempt of an OperationRequest.
type pendingCall struct {
	request OperationRequest
	outcome operation.Outcome
	keys    [][]byte
	err     error
	done    chan struct{}
}

func (c *pendingCall) isDone() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// startCall returns once the call waits for the log, or has ended. A step without records is a selection.
func (s *replicatedShard) startCall(replica *Replica, request OperationRequest) *pendingCall {
	call := &pendingCall{request: request, done: make(chan struct{})}
	go func() {
		defer close(call.done)
		if len(request.Records) > 0 || request.Sequence == 0 && !request.IsDryRun {
			call.outcome, call.err = replica.ProposeOperation(s.Context(), &request)
		} else {
			call.outcome, call.keys, call.err = replica.SelectionStep(s.Context(), &request)
		}
	}()
	synctest.Wait()
	return call
}

func (s *replicatedShard) finishCall(call *pendingCall) *pendingCall {
	for !call.isDone() {
		s.runRound()
	}
	return call
}
