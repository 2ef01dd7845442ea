package shard

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/replication/operation"
	"github.com/fourwinds-freight/rootdiff/internal/testing/undomodel"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

var operationSeedCount = flag.Uint64("operation.seeds", 60, "number of seeds of TestOperationsEqualModel")

var modelKeys = []string{"a/0", "a/1", "a/2", "b/0", "b/1", "b/2"}

// modelRoot is a published root with the model's state there.
type modelRoot struct {
	wire.Root
	states map[string]*undomodel.State
}

// modelOperation is an import, a prefix deletion or an undo.
type modelOperation struct {
	// request has the fields that all its runs share.
	request      OperationRequest
	start        modelRoot
	isImport     bool
	target       undomodel.Target
	changedCount uint64
}

// modelRun is the client of one run.
type modelRun struct {
	*modelOperation
	request OperationRequest
	call    *pendingCall
	// isDead is true once the client has stopped. isExcluded is true once a Begin has applied after that, or has ended the run.
	isDead, isExcluded bool
	// requests and results hold the steps by sequence. A step has a result once it has applied.
	requests map[uint64]OperationRequest
	results  map[uint64]operation.Result
}

// operationModel applies each committed entry to a model, and checks the answers that clients get.
type operationModel struct {
	*replicatedShard
	random     *rand.Rand
	states     map[string]*undomodel.State
	roots      []modelRoot
	operations []*modelOperation
	runs       []*modelRun
	// delayed holds requests that are still in the network.
	delayed    []OperationRequest
	fenceIndex uint64
	counts     map[string]int
}

func (m *operationModel) setState(key string, state *undomodel.State) (isChanged bool) {
	isChanged, m.states[key] = state.Value != m.states[key].Value, state
	return isChanged
}

func (m *operationModel) recordRoot(root wire.Root) {
	if len(m.roots) == 0 || m.roots[len(m.roots)-1].Root != root {
		states := make(map[string]*undomodel.State)
		for key, state := range m.states {
			states[key] = state
		}
		m.roots = append(m.roots, modelRoot{root, states})
	}
}

// applyEntry follows the leader's Apply.
func (m *operationModel) applyEntry(entry multiraft.Entry) {
	header, commands := entryHeader{publish: true}, []Command(nil)
	if len(entry.Data) > 0 {
		var err error
		header, commands, err = decodeEntry(entry.Data, new([]byte), nil)
		require.NoError(m, err)
	}
	for _, command := range commands {
		var reader wire.TransactionReader
		if !header.isOperation {
			reader.Reset(command.Transactions)
			require.True(m, reader.Next())
			key := string(reader.Operations[0].Key)
			m.setState(key, m.states[key].Write(undomodel.Author{Time: entry.Index}, string(reader.Operations[0].Value)))
		} else if len(command.Transactions) > 0 {
			decoded, err := operation.DecodeCommand(command.Transactions)
			require.NoError(m, err)
			m.applyCommand(&decoded, entry.Index)
		}
	}
	if header.publish {
		expected := map[string]string{}
		for key, state := range m.states {
			if state.Value != "" {
				expected[key] = state.Value
			}
		}
		require.Equal(m, expected, m.readContents(m.getLeader()), "entry %d", entry.Index)
		m.recordRoot(m.getLeader().store.GetCurrentRoot())
	}
}

// applyCommand takes from the shard only whether a Begin has applied, and where a selection has ended.
func (m *operationModel) applyCommand(command *operation.Command, index uint64) {
	run := m.runs[command.RunID-1]
	if command.Sequence == 0 {
		if m.getLeader().operations.GetStatus(command.ID).FenceIndex == index {
			m.applyBegin(run, index)
		}
		return
	}
	for sequence := range run.results {
		if sequence >= command.Sequence {
			return
		}
	}
	if run.isExcluded || command.FenceIndex != m.fenceIndex {
		return
	}
	request, author := run.requests[command.Sequence], undomodel.Author{Operation: command.ID, Time: index}
	var result operation.Result
	for _, change := range decodeChanges(request.Records) {
		key := string(change.Key)
		existed := m.states[key].Value != ""
		switch {
		case existed && change.Kind == wire.ChangeAdd:
			result.SkippedCount++
		case m.setState(key, m.states[key].Write(author, string(change.Value))):
			result.ChangedCount++
			if existed {
				result.ReplacedCount++
			}
		}
	}
	for key, state := range m.selectStates(run.modelOperation, &request, command.LastKey, author) {
		if m.counts["selected keys"]++; m.setState(key, state) {
			result.ChangedCount++
		}
	}
	run.results[command.Sequence] = result
	run.changedCount += result.ChangedCount
}

func (m *operationModel) applyBegin(begun *modelRun, index uint64) {
	m.fenceIndex = index
	for _, run := range m.runs {
		id, begunID := run.request.ID, begun.request.ID
		_, hasBegun := run.results[0]
		conflicts := id == begunID || id == begun.request.Target.ID || run.request.Target.ID == begunID
		run.isExcluded = run != begun && (run.isExcluded || hasBegun && (run.isDead || conflicts))
	}
	begun.results[0] = operation.Result{}
}

// selectStates returns the new states of the keys that a selection up to lastKey must change.
func (m *operationModel) selectStates(selector *modelOperation, request *OperationRequest, lastKey []byte,
	author undomodel.Author) map[string]*undomodel.State {
	selected := map[string]*undomodel.State{}
	for key, state := range m.states {
		if selector.isImport || key <= string(request.AfterKey) || len(lastKey) > 0 && key > string(lastKey) ||
			len(request.Prefixes) > 0 && !strings.HasPrefix(key, string(request.Prefixes[0])) {
			continue
		}
		next := state.Delete(author, selector.start.states[key])
		if selector.target != nil {
			next = state.Revert(author, selector.target)
		}
		if next != state {
			selected[key] = next
		}
	}
	return selected
}

func (m *operationModel) drawOperation() *modelOperation {
	created := &modelOperation{start: m.roots[len(m.roots)-1]}
	request := &created.request
	request.ID = operation.ID{byte(len(m.operations)), byte(len(m.operations) >> 8), 1}
	var begun []*modelOperation
	for _, run := range m.runs {
		if _, hasBegun := run.results[0]; hasBegun {
			begun = append(begun, run.modelOperation)
		}
	}
	drawRecent := func() *modelOperation { return begun[len(begun)-1-m.random.IntN(min(len(begun), 5))] }
	switch choice := m.random.IntN(100); {
	case choice < 25 || len(begun) == 0:
		created.isImport = true
	case choice < 40:
		return drawRecent()
	case choice < 52:
		created.start = m.roots[max(0, len(m.roots)-1-m.random.IntN(10))]
		request.Start = &created.start.Root
	case choice < 60:
		fromIndex := max(0, len(m.roots)-1-m.random.IntN(20))
		from, to := m.roots[fromIndex].Root, m.roots[fromIndex+m.random.IntN(len(m.roots)-fromIndex)].Root
		request.IsUndo, request.From, request.To, request.Target = true, &from, &to, operation.Target{From: from.Position, To: to.Position}
		created.target = undomodel.MatchPeriod(from.Generation, to.Generation)
	default:
		reverted := drawRecent()
		request.IsUndo, request.From, request.Target = true, &reverted.start.Root, operation.Target{ID: reverted.request.ID}
		created.target = undomodel.MatchOperation(reverted.request.ID)
	}
	m.operations = append(m.operations, created)
	return created
}

func (m *operationModel) startRun() {
	selected := m.drawOperation()
	run := &modelRun{modelOperation: selected, request: selected.request, requests: map[uint64]OperationRequest{}, results: map[uint64]operation.Result{}}
	m.runs = append(m.runs, run)
	run.request.RunID, run.request.FenceIndex, run.request.MaxKeys = uint64(len(m.runs)), m.fenceIndex, 1+m.random.IntN(4)
	run.request.Prefixes = [][][]byte{nil, nil, {[]byte("a/")}, {[]byte("b/")}}[m.random.IntN(4)]
	run.call = m.startCall(m.getLeader(), run.request)
}

func (m *operationModel) drawValue() string { return fmt.Sprint(m.random.IntN(3)) }

// advanceRun handles the answer of run's call, and sends the next request.
func (m *operationModel) advanceRun(run *modelRun) {
	request, outcome := &run.request, run.call.outcome
	switch {
	case run.call.err != nil:
		require.Contains(m, []apierror.Code{apierror.NotLeader, apierror.Unavailable}, apierror.Convert(run.call.err).Code, "%v", run.call.err)
		request.MayBeApplied = request.MayBeApplied || apierror.Convert(run.call.err).MayApply
	case outcome.Refusal != nil:
		require.ErrorIs(m, outcome.Refusal, apierror.ConditionFailed)
		require.True(m, run.isExcluded)
		run.isDead = true
		m.counts["ended runs"]++
	case outcome.IsFenced:
		request.FenceIndex = outcome.FenceIndex
	case m.random.IntN(8) == 0 && outcome.IsRecorded:
		request.MayBeApplied = true // The answer is lost.
	default:
		if request.Sequence > 0 {
			expected := run.results[request.Sequence]
			if !run.isImport {
				expected.SkippedCount, expected.LastKey = outcome.SkippedCount, outcome.LastKey
			}
			require.Equal(m, expected, outcome.Result)
			run.isDead = len(outcome.LastKey) == 0 && (!run.isImport || m.random.IntN(2) == 0)
		}
		request.Sequence, request.FenceIndex, request.AfterKey, request.MayBeApplied = request.Sequence+1, outcome.FenceIndex, outcome.LastKey, false
		request.Records, request.RecordCount = nil, 0
		for kind := wire.ChangeUpdate - wire.ChangeKind(m.random.IntN(4)/3); run.isImport && request.RecordCount < request.MaxKeys; request.RecordCount++ {
			key := modelKeys[m.random.IntN(len(modelKeys))]
			request.Records = wire.AppendChange(request.Records, wire.Change{Kind: kind, Key: []byte(key), Value: []byte(m.drawValue())})
		}
		run.requests[request.Sequence] = *request
	}
	if run.isDead {
		return
	}
	if request.Sequence > 0 && m.random.IntN(8) == 0 {
		// The attempt times out, and its client may die.
		m.delayed, request.MayBeApplied, run.isDead = append(m.delayed, *request), true, m.random.IntN(2) == 0
	}
	if !run.isDead {
		run.call = m.startCall(m.getLeader(), *request)
		m.checkEmptySelection(run)
	}
}

// checkEmptySelection checks a step that has ended at once, without a log entry.
func (m *operationModel) checkEmptySelection(run *modelRun) {
	if call := run.call; call.isDone() && call.err == nil && call.outcome.Refusal == nil && !call.outcome.IsFenced && !call.outcome.IsRecorded {
		require.Empty(m, m.selectStates(run.modelOperation, &call.request, call.outcome.LastKey, undomodel.Author{Operation: run.request.ID}))
	}
}

func (m *operationModel) runRandomAction() {
	live := slices.DeleteFunc(slices.Clone(m.runs), func(run *modelRun) bool { return run.isDead })
	followerIndex := 1 + m.random.IntN(len(m.nodes)-1)
	switch choice := m.random.IntN(1000); {
	case choice < 30:
		key := modelKeys[m.random.IntN(len(modelKeys))]
		for range 1 + m.random.IntN(3) {
			m.proposeWrite(key, []string{"", m.drawValue(), m.states[key].Value}[m.random.IntN(3)])
		}
	case choice < 300:
		m.takeProposal()
	case choice < 550:
		m.commitProposal()
	case choice < 650:
		time.Sleep(time.Duration(m.random.IntN(20)) * time.Millisecond)
	case choice < 930:
		if len(live) == 0 || len(live) < 3 && m.random.IntN(60) == 0 {
			m.startRun()
		} else if run := live[m.random.IntN(len(live))]; run.call.isDone() {
			m.advanceRun(run)
		}
	case choice < 945 && len(m.delayed) > 0:
		index := m.random.IntN(len(m.delayed))
		if call := m.startCall(m.getLeader(), m.delayed[index]); call.isDone() && call.outcome.IsFenced {
			m.counts["fenced delayed steps"]++
		} else if !call.isDone() {
			m.counts["queued delayed steps"]++
		}
		m.delayed = slices.Delete(m.delayed, index, index+1)
	case choice < 965:
		m.nodes[m.random.IntN(len(m.nodes))].replica.RequestFlush()
	case choice < 975:
		m.catchUp(m.nodes[1])
	case choice < 988:
		m.restartFollower(m.nodes[followerIndex], m.random.IntN(4) > 0)
	default:
		m.changeLeader(followerIndex, m.random.IntN(len(m.proposals)+1))
	}
	synctest.Wait()
}

// TestOperationsEqualModel runs concurrent imports, prefix deletions and undos on three replicas, beside outside writers. Clients die,
// lose answers and leave delayed steps behind. Replicas restart, fetch their history from snapshots, and then become the leader.
func TestOperationsEqualModel(t *testing.T) {
	counts := map[string]int{}
	for seed := range *operationSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				m := &operationModel{replicatedShard: newReplicatedShard(t, 3), random: rand.New(rand.NewPCG(seed, 0)),
					states: map[string]*undomodel.State{}, counts: counts}
				for _, key := range modelKeys {
					m.states[key] = undomodel.NewState()
				}
				m.recordRoot(m.getLeader().store.GetCurrentRoot())
				m.onCommit = m.applyEntry
				for range 2500 {
					m.runRandomAction()
				}
				m.changeLeader(1, len(m.proposals))
				for _, node := range m.nodes {
					m.catchUp(node)
					require.Equal(t, m.getLeader().store.GetCurrentRoot(), node.replica.store.GetCurrentRoot())
					for _, expected := range m.operations {
						require.Equal(t, expected.changedCount, node.replica.operations.GetStatus(expected.request.ID).ChangedCount)
					}
				}
				time.Sleep(time.Second) // The last calls time out.
			})
		})
	}
	t.Log(counts)
	require.Len(t, counts, 4)
}
