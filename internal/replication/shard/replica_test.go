package shard

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/historysync"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/replication/operation"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
	"github.com/fourwinds-freight/rootdiff/internal/storage/idempotency"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const testRetention = time.Hour

// fixture is a single replica whose log and clock the test drives.
type fixture struct {
	*testing.T
	manager     *Manager
	replica     *Replica
	now         time.Time
	batchWindow time.Duration
	lag         time.Duration
	index       uint64
	// formatVersion is the version of the entries that commitAfter applies.
	formatVersion uint8
	published     []wire.Root
	openedDepths  wire.DepthHistory

	hasApplyBacklog bool
}

func (f *fixture) Wake()                         {}
func (f *fixture) GetBatchWindow() time.Duration { return f.batchWindow }

func (f *fixture) GetQuorumWriteRate() float64 { return math.Inf(1) }
func (f *fixture) HasQuorumApplyBacklog() bool { return f.hasApplyBacklog }
func (f *fixture) ReadIndex(done func(error))  { done(nil) }
func (f *fixture) GetStatus() multiraft.Status {
	return multiraft.Status{Leader: 2, ConfirmedAt: time.Now().Add(-f.lag)}
}
func (f *fixture) GetMembers() multiraft.Members { return multiraft.Members{Voters: []uint32{2}} }
func (f *fixture) ReportDamage(err error)        { f.Error(err) }
func (f *fixture) Clear(uint32)                  {}

func (f *fixture) Publish(_ uint32, root wire.Root, _ uint8) { f.published = append(f.published, root) }

func (f *fixture) PublishWithDepths(_ uint32, root wire.Root, depths wire.DepthHistory) {
	f.published, f.openedDepths = append(f.published, root), depths
}

func newFixture(t *testing.T) *fixture { return newFixtureOfVersion(t, wire.LatestFormatVersion) }

func newFixtureOfVersion(t *testing.T, version uint8) *fixture {
	f, filesystem := &fixture{T: t, formatVersion: version}, vfs.NewMem()
	environment := history.NewEnvironment(history.Config{FS: filesystem})
	var err error
	f.manager, err = NewManager(Config{
		FS: filesystem, Directory: "/shards", History: environment, Publisher: f,
		GetRetention: newConfirmedRetention(testRetention), ObserveCommit: func(time.Duration, int) {}, OnFatal: func(err error) { t.Error(err) },
		IdempotencyIndexBytes: 1 << 20,
	})
	require.NoError(t, err)
	f.openAsLeader()
	t.Cleanup(func() {
		require.NoError(t, f.replica.Close())
		require.NoError(t, environment.Close())
	})
	return f
}

func (f *fixture) openAsLeader() {
	var err error
	f.replica, err = f.manager.openReplica(0, f)
	require.NoError(f, err)
	f.applyProposal(multiraft.Proposal{})
	f.replica.SetLeader(true)
	f.now, f.published = time.Now(), nil
}

func (f *fixture) applyProposal(proposal multiraft.Proposal) {
	f.index++
	require.NoError(f, f.replica.Apply([]multiraft.Entry{{Term: 1, Index: f.index, Data: proposal.Data, Context: proposal.Context}}))
}

// commitAfter advances time and commits the entry that is then due, if there is one.
func (f *fixture) commitAfter(delay time.Duration) (wakeAfter time.Duration) {
	f.now = f.now.Add(delay)
	proposal, wakeAfter := f.replica.TakeProposal(f.now)
	if proposal.Data != nil {
		proposal.Data[0] = f.formatVersion
		f.applyProposal(proposal)
	}
	return wakeAfter
}

func (f *fixture) flush() {
	f.replica.RequestFlush()
	require.Eventually(f, func() bool { return f.replica.GetDurableIndex() == f.index }, time.Minute, time.Millisecond)
}

// restoreFrom installs snapshot, whose contents it fetches from source.
func (f *fixture) restoreFrom(source *fixture, snapshot io.Reader) {
	f.manager.repairs.config.Logger = slog.New(slog.DiscardHandler)
	f.manager.repairs.config.NewPeerSource = func(uint32, uint32) historysync.Source {
		return source.replica.openSource()
	}
	require.NoError(f, f.manager.Restore(f.Context(), 0, snapshot))
}

type completion struct {
	Result
	refusal *apierror.Error
}

func (c *completion) AddResult(_ uint64, result Result, refusal *apierror.Error) {
	*c = completion{Result{Position: result.Position, Outcomes: bytes.Clone(result.Outcomes), OwnPositions: bytes.Clone(result.OwnPositions)}, refusal}
}

func (*completion) Prefetch() {}

func (f *fixture) submit(write Write) *completion {
	outcome := &completion{}
	write.Receiver = outcome
	f.replica.Propose(&write, time.Now())
	return outcome
}

func (f *fixture) propose(command Command) *completion { return f.submit(Write{Command: command}) }

// describeSessions returns the sessions in a form that does not depend on their layout in memory.
func (s *state) describeSessions() map[SessionID]string {
	descriptions := map[SessionID]string{}
	for _, session := range s.sessions.list() {
		descriptions[session.id] = fmt.Sprintf("%d %d %d %x %d %d", session.openIndex, session.usedClockMs, session.lastSequence, session.results, session.resultCount, session.resultBytes)
	}
	return descriptions
}

func (f *fixture) execute(command Command) completion {
	outcome := f.propose(command)
	f.commitAfter(minPublishInterval)
	return *outcome
}

func (f *fixture) requireValue(key, expected string) {
	value, _, _, err := f.replica.store.Get([]byte(key))
	require.NoError(f, err)
	require.Equal(f, expected, string(value))
}

func newPut(key, value string) wire.Operation {
	return wire.Operation{Kind: wire.OperationPut, Key: []byte(key), Value: []byte(value)}
}

func newCommand(session byte, sequence uint64, operations ...wire.Operation) Command {
	return Command{Session: SessionID{session}, Sequence: sequence, Transactions: wire.AppendTransaction(nil, 0, operations)}
}

func TestRetryReturnsTheFirstResultAcrossARestart(t *testing.T) {
	f := newFixture(t)
	first := f.execute(newCommand(1, 1, newPut("k", "first")))
	f.execute(newCommand(2, 1, newPut("k", "second")))
	f.flush()
	require.NoError(t, f.replica.Close())
	f.openAsLeader()
	require.Equal(t, first, f.execute(newCommand(1, 1, newPut("k", "first"))))
	f.requireValue("k", "second")
	require.ErrorIs(t, f.execute(newCommand(1, 3, newPut("k", "gap"))).refusal, apierror.SequenceGap)
	f.requireValue("k", "second")
}

func TestExpiredSessionCannotApplyAgain(t *testing.T) {
	f := newFixture(t)
	command := newCommand(1, 1, newPut("k", "first"))
	f.execute(command)
	f.now = f.now.Add(wire.SessionLifetime - time.Second)
	f.execute(newCommand(2, 1, newPut("k", "second")))
	require.Len(t, f.replica.sessions.list(), 2)
	f.now = f.now.Add(2 * time.Minute)
	refusal := f.execute(command).refusal
	require.ErrorIs(t, refusal, apierror.SessionExpired)
	f.requireValue("k", "second")

	renewed := newCommand(3, 1, newPut("k", "third"))
	renewed.KnownIndex = refusal.KnownIndex
	require.Nil(t, f.execute(renewed).refusal)
	f.requireValue("k", "third")
}

func TestIdempotencyKeySpansSessions(t *testing.T) {
	f := newFixture(t)
	executeWithKey := func(session byte, value string) completion {
		command := newCommand(session, 1, newPut("k", value))
		command.IdempotencyKey = []byte("request")
		return f.execute(command)
	}
	first := executeWithKey(1, "first")
	f.execute(newCommand(2, 1, newPut("k", "second")))
	require.Equal(t, first, executeWithKey(3, "first"))
	require.Equal(t, []byte{wire.OutcomeIdempotencyMismatch}, executeWithKey(4, "other").Outcomes)
	f.requireValue("k", "second")
}

func TestConditionsAndNoOpsLeaveThePositionAlone(t *testing.T) {
	f := newFixture(t)
	position := f.execute(newCommand(1, 1, newPut("k", "v"))).Position
	guard := func(condition wire.ConditionKind, key, value string) wire.Operation {
		return wire.Operation{Kind: wire.OperationCheck, Condition: condition, Key: []byte(key), ValueHash: tree.HashValue([]byte(value))}
	}
	for index, test := range []struct {
		expected   wire.Outcome
		operations []wire.Operation
	}{
		{wire.OutcomeUnchanged, []wire.Operation{newPut("k", "v"), guard(wire.ConditionValueHash, "k", "v"), guard(wire.ConditionAbsent, "x", "")}},
		{wire.OutcomeUnchanged, []wire.Operation{newPut("k", "intermediate"), newPut("k", "v"), {Kind: wire.OperationDelete, Key: []byte("x")}}},
		{wire.OutcomeConditionFailed, []wire.Operation{newPut("x", "1"), guard(wire.ConditionAbsent, "k", "")}},
		{wire.OutcomeConditionFailed, []wire.Operation{newPut("x", "1"), guard(wire.ConditionPresent, "x", "")}},
		{wire.OutcomeConditionFailed, []wire.Operation{newPut("x", "1"), guard(wire.ConditionValueHash, "k", "other")}},
	} {
		require.Equal(t, Result{Position: position, Outcomes: []byte{test.expected}}, f.execute(newCommand(1, uint64(index)+2, test.operations...)).Result, "case %d", index)
	}
	require.Len(t, f.published, 1)
}

func TestBusyShardPublishesOnceWritesStop(t *testing.T) {
	f := newFixture(t)
	f.execute(newCommand(1, 1, newPut("k", "1")))
	second := f.propose(newCommand(1, 2, newPut("k", "2")))
	wakeAfter := f.commitAfter(time.Millisecond)
	var current wire.Root
	f.replica.ReadCurrentRoot(func(root wire.Root, _ error) { current = root })
	require.Len(t, f.published, 1)
	require.Zero(t, current)
	f.commitAfter(wakeAfter)
	require.Equal(t, second.Position, current.Position)
	require.Equal(t, current, f.published[1])
}

func TestFollowerThatIsFarBehindHoldsNoRequest(t *testing.T) {
	f := newFixture(t)
	position := f.execute(newCommand(1, 1, newPut("k", "1"))).Position
	f.lag = 2 * maxFollowerLag
	var results []error
	record := func(err error) { results = append(results, err) }
	f.replica.AwaitPosition(position, time.Second, record)
	f.replica.AwaitPosition(wire.Position{Epoch: 1, Generation: position.Generation + 1}, time.Second, record)
	f.replica.AwaitCurrent(record)
	require.Len(t, results, 3)
	require.NoError(t, results[0])
	require.ErrorIs(t, results[1], apierror.Unavailable)
	require.ErrorIs(t, results[2], apierror.Unavailable)
}

// stalledGroup is a Raft group whose status is fixed, and whose last ReadIndex the test completes.
type stalledGroup struct {
	raftGroup
	status       multiraft.Status
	completeRead func(error)
}

func (g *stalledGroup) GetStatus() multiraft.Status { return g.status }
func (g *stalledGroup) ReadIndex(done func(error))  { g.completeRead = done }

func TestFollowerThatFallsBehindRefusesPendingReads(t *testing.T) {
	for name, test := range map[string]struct {
		status      multiraft.Status
		readLatency time.Duration
		expected    error
	}{
		"follower within the limit": {multiraft.Status{Leader: 2}, maxFollowerLag / 2, nil},
		"follower beyond the limit": {multiraft.Status{Leader: 2}, maxFollowerLag, apierror.Unavailable},
		"leader":                    {multiraft.Status{Leader: 1, IsLeader: true}, 3 * maxFollowerLag, nil},
		"election":                  {multiraft.Status{}, 3 * maxFollowerLag, nil},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				f := newFixture(t)
				group := &stalledGroup{raftGroup: f, status: test.status}
				f.replica.group, group.status.ConfirmedAt = group, time.Now().Add(-maxFollowerLag/4)
				results := make(chan error, 2)
				f.replica.AwaitCurrent(func(err error) { results <- err })
				time.Sleep(test.readLatency)
				synctest.Wait()
				group.completeRead(nil)
				time.Sleep(2 * maxFollowerLag)
				require.Len(t, results, 1)
				require.ErrorIs(t, <-results, test.expected)
			})
		})
	}
}

func TestLostLeadershipReportsWhichWritesMayApply(t *testing.T) {
	f := newFixture(t)
	proposed := f.propose(newCommand(1, 1, newPut("k", "1")))
	proposal, _ := f.replica.TakeProposal(f.now)
	queued := f.propose(newCommand(1, 2, newPut("k", "2")))
	f.replica.SetLeader(false)
	f.applyProposal(proposal)
	require.True(t, proposed.refusal.MayApply)
	require.False(t, queued.refusal.MayApply)
	require.ErrorIs(t, f.propose(newCommand(1, 2, newPut("k", "2"))).refusal, apierror.NotLeader)
	require.Zero(t, f.manager.GetPendingBytes())
}

func TestIdleShardExpiresRootsByItsClock(t *testing.T) {
	f := newFixture(t)
	f.execute(newCommand(1, 1, newPut("k", "1")))
	f.execute(newCommand(1, 2, newPut("k", "2")))
	request := history.DiffRequest{From: &f.published[0], To: f.published[1]}
	f.commitAfter(testRetention + wire.GetRetentionMargin(testRetention))
	_, err := f.replica.store.ReadDiffPage(request)
	require.NoError(t, err)
	f.commitAfter(testRetention / 50)
	_, err = f.replica.store.ReadDiffPage(request)
	require.ErrorIs(t, err, history.ErrRootNotRetained)

	index := f.index
	f.commitAfter(testRetention)
	require.Equal(t, index, f.index, "a shard with nothing to expire proposed an entry")
}

func TestWriteBacksAreShedFirst(t *testing.T) {
	f := newFixture(t)
	for sequence := range uint64(9) {
		f.propose(newCommand(1, sequence+1, newPut("k", string(make([]byte, wire.MaxValueBytes)))))
	}
	require.ErrorIs(t, f.submit(Write{Command: newCommand(2, 1, newPut("k", "")), IsWriteBack: true}).refusal, apierror.Overloaded)
	require.Nil(t, f.propose(newCommand(3, 1, newPut("k", ""))).refusal)
}

func TestSnapshotCarriesSessionsAndHistory(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	first := source.execute(newCommand(1, 1, newPut("k", "1")))
	source.execute(newCommand(1, 2, newPut("k", "2")))
	source.flush()
	var snapshot bytes.Buffer
	index, err := source.replica.WriteSnapshot(&snapshot)
	require.NoError(t, err)
	require.NoError(t, target.replica.Close())
	target.restoreFrom(source, &snapshot)
	target.index = index
	target.openAsLeader()
	require.Equal(t, first, target.execute(newCommand(1, 1, newPut("k", "1"))))
	page, err := target.replica.store.ReadDiffPage(history.DiffRequest{From: &source.published[0], To: source.published[1]})
	require.NoError(t, err)
	require.Equal(t, 1, page.ChangeCount)
}

func TestLargeEntryIsCompressed(t *testing.T) {
	for _, repeatCount := range []int{1000, minEntropyCodedBytes} {
		f, value := newFixture(t), strings.Repeat("parcel", repeatCount)
		f.propose(newCommand(1, 1, newPut("k", value)))
		proposal, _ := f.replica.TakeProposal(f.now)
		require.Less(t, len(proposal.Data), len(value)/10)
		f.applyProposal(proposal)
		f.requireValue("k", value)
	}
}

func FuzzDecode(f *testing.F) {
	command := newCommand(1, 1, newPut("k", "v"))
	f.Add(encodeEntry(entryHeader{version: wire.FormatVersion1, publish: true, clockMs: 5}, wire.AppendCommand(nil, &command)))
	f.Add(encodeEntry(entryHeader{version: wire.FormatVersion2}, slices.Repeat(wire.AppendCommand(nil, &command), 100)))
	sessions := &sessionTable{}
	sessions.insert(SessionID{1}, 0).addResult(&Result{})
	f.Add((&state{version: wire.FormatVersion2, keys: &idempotency.Table{}, operations: operation.NewTable(), sessions: sessions}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeState(data); err == nil {
			again, err := decodeState(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded.describeSessions(), again.describeSessions())
			again.sessions = decoded.sessions
			require.Equal(t, decoded, again)
		}
		_, commands, _ := decodeEntry(data, new([]byte), nil)
		var reader wire.TransactionReader
		for _, command := range commands {
			for reader.Reset(command.Transactions); reader.Next(); {
				require.LessOrEqual(t, len(reader.Operations), wire.MaxBatchOperations)
			}
		}
	})
}

// A snapshot replaces the Replica and keeps its Raft group, whose confirmations then concern the successor.
func TestReplacedReplicaConfirmsNoRead(t *testing.T) {
	f := newFixture(t)
	f.execute(newCommand(1, 1, newPut("k", "old")))
	f.flush()
	replaced := f.replica
	require.NoError(t, replaced.Close())
	f.openAsLeader()
	f.execute(newCommand(1, 2, newPut("k", "new")))

	var readErr error
	replaced.ReadCurrentRoot(func(_ wire.Root, err error) { readErr = err })
	require.ErrorIs(t, readErr, apierror.Unavailable)
}

// A redelivered batch can have another depth than its first delivery.
func TestIdempotencyKeyIgnoresDepth(t *testing.T) {
	f := newFixture(t)
	executeAtDepth := func(depth uint8) completion {
		transactions := wire.AppendTransaction(nil, depth, []wire.Operation{newPut("k", "v")})
		return f.execute(Command{Session: SessionID{depth}, Sequence: 1, IdempotencyKey: []byte("request"), Transactions: transactions})
	}
	require.Equal(t, executeAtDepth(2), executeAtDepth(1))
}

func TestUnacknowledgedResultsAreBounded(t *testing.T) {
	s, err := decodeState(nil)
	require.NoError(t, err)
	outcomes := make([]wire.Outcome, maxResultBytes/2)
	execute := func(command Command) *apierror.Error {
		_, refusal, err := s.executeOnce(&command, func() (Result, error) { return Result{Outcomes: outcomes}, nil })
		require.NoError(t, err)
		return refusal
	}
	require.Nil(t, execute(Command{Session: SessionID{1}, Sequence: 1}))
	require.Nil(t, execute(Command{Session: SessionID{2}, Sequence: 1}))
	s, err = decodeState(s.encode())
	require.NoError(t, err)
	require.Equal(t, apierror.Overloaded, execute(Command{Session: SessionID{3}, Sequence: 1}).Code)
	require.Nil(t, execute(Command{Session: SessionID{2}, Sequence: 2, AcknowledgedSequence: 1}))
	s.advanceClock(2 * sessionLifetimeMs)
	require.Zero(t, s.resultBytes)
}

func TestDestroyRemovesASnapshotThatWasNotInstalled(t *testing.T) {
	f := newFixture(t)
	filesystem, path := f.manager.config.FS, f.manager.getPath(1, restoredSuffix)
	require.NoError(t, filesystem.MkdirAll(path, 0o700))
	require.NoError(t, f.manager.Destroy(1))
	_, err := filesystem.Stat(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestIdleShardPublishesTwoRootsEarly(t *testing.T) {
	f := newFixture(t)
	sequence := uint64(0)
	writeAfter := func(delay time.Duration) {
		sequence++
		f.propose(newCommand(1, sequence, newPut("k", fmt.Sprint(sequence))))
		f.commitAfter(delay)
	}
	writeAfter(time.Second)
	writeAfter(time.Second)
	for range 20 {
		writeAfter(time.Millisecond)
	}
	require.Len(t, f.published, 2+maxEarlyPublishCount)
	for range 40 {
		writeAfter(time.Millisecond)
	}
	require.Len(t, f.published, 2+maxEarlyPublishCount+2, "a busy shard publishes every 25 ms")
}

func TestOverduePublishPointEndsTheConfirmation(t *testing.T) {
	f := newFixture(t)
	f.execute(newCommand(1, 1, newPut("k", "1")))
	f.propose(newCommand(1, 2, newPut("k", "2")))
	// The replica applies the write after a pause of an hour, and is then confirmed again.
	f.lag = time.Hour
	wakeAfter := f.commitAfter(time.Millisecond)
	f.lag = 0
	require.GreaterOrEqual(t, time.Since(f.replica.GetPublishedStatus().ConfirmedAt), time.Hour)
	f.commitAfter(wakeAfter)
	require.Less(t, time.Since(f.replica.GetPublishedStatus().ConfirmedAt), time.Hour)
}
