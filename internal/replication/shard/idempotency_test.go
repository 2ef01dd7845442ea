package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
	"github.com/fourwinds-freight/rootdiff/internal/storage/history"
)

// newKeyedCommand puts the same key once for each of the idempotency keys [first, first+count).
func newKeyedCommand(session byte, first, count int) Command {
	command := Command{Session: SessionID{session}, Sequence: 1, KnownIndex: 1 << 40}
	for index := first; index < first+count; index++ {
		command.Transactions = wire.AppendKeyedTransaction(command.Transactions, 0, fmt.Sprint(index), []wire.Operation{newPut("k", fmt.Sprint(index))})
	}
	return command
}

func TestIdempotencyKeysLastTheirLifetimeInRunsAndSnapshots(t *testing.T) {
	const commandCount, keyCount = 12, 10_000
	source, target := newFixture(t), newFixture(t)
	var positions []wire.Position
	for index := range commandCount {
		result := source.execute(newKeyedCommand(byte(index), index*keyCount, keyCount))
		require.Nil(t, result.refusal)
		positions = append(positions, result.Position)
	}
	require.Eventually(t, func() bool {
		source.applyProposal(multiraft.Proposal{})
		return len(source.replica.encode()) < 1<<20
	}, time.Minute, time.Millisecond, "the keys stayed in the state")
	source.flush()
	var snapshot bytes.Buffer
	index, err := source.replica.WriteSnapshot(&snapshot)
	require.NoError(t, err)
	require.NoError(t, target.replica.Close())
	target.restoreFrom(source, &snapshot)
	target.index = index
	target.openAsLeader()

	target.now = target.now.Add(wire.SessionLifetime - 5*time.Second)
	repeat := newKeyedCommand(100, keyCount-1, 2)
	repeat.Transactions = append(repeat.Transactions, newCommand(0, 0, newPut("k", "last")).Transactions...)
	result := target.execute(repeat)
	require.Equal(t, wire.AppendOwnPosition(wire.AppendOwnPosition(nil, 0, positions[0]), 1, positions[1]), result.OwnPositions)
	require.Equal(t, result, target.execute(repeat))
	for index := range commandCount {
		require.Equal(t, result.Position, target.execute(newKeyedCommand(byte(101+index), index*keyCount, keyCount)).Position)
	}
	target.requireValue("k", "last")

	target.now = target.now.Add(2 * time.Minute)
	target.execute(newKeyedCommand(200, 0, 1))
	target.requireValue("k", "0")
}

// Replicas replay entries of version 1 from different indexes, so each must refuse the same key.
func TestKeyLimitEndsWithTheFirstEntryOfVersion2(t *testing.T) {
	f := newFixtureOfVersion(t, wire.FormatVersion1)
	newCommandWithKey := func(sequence uint64) Command {
		command := newCommand(1, sequence, newPut("k", "v"))
		command.AcknowledgedSequence, command.IdempotencyKey = sequence-1, fmt.Append(nil, sequence)
		return command
	}
	for sequence := uint64(1); sequence <= maxRecordCount; sequence++ {
		f.propose(newCommandWithKey(sequence))
		if sequence%5000 == 0 {
			f.commitAfter(time.Second)
		}
	}
	require.ErrorIs(t, f.execute(newCommandWithKey(maxRecordCount+1)).refusal, apierror.Overloaded)
	require.EqualValues(t, wire.FormatVersion1, f.replica.encode()[0])

	f.formatVersion = wire.LatestFormatVersion
	require.Equal(t, []byte{wire.OutcomeUnchanged}, f.execute(newCommandWithKey(maxRecordCount+1)).Outcomes)
	require.Equal(t, []byte{wire.OutcomeIdempotencyMismatch}, f.execute(newKeyedCommand(2, 1, 1)).Outcomes)
}

// damageRecorder is a group that accepts reports of damage.
type damageRecorder struct {
	*fixture
	reports chan error
}

func (g damageRecorder) ReportDamage(err error) {
	select {
	case g.reports <- err:
	default:
	}
}

func TestScrubFindsADamagedIdempotencyFileAndNoWriteAppliesTwice(t *testing.T) {
	const period, keyCount = 20 * time.Millisecond, 5000
	f := newFixture(t)
	f.execute(newKeyedCommand(1, 0, keyCount))
	require.Eventually(t, func() bool {
		f.applyProposal(multiraft.Proposal{})
		f.flush()
		return len(f.replica.listDurableKeyFiles()) > 0
	}, time.Minute, time.Millisecond)
	require.NoError(t, f.replica.Close())
	filesystem := f.manager.config.FS.(*vfs.MemFS)
	data, err := filesystem.UnsafeGetFileDataBuffer(f.manager.getPath(0, "") + "/idempotency/0000000001.run")
	require.NoError(t, err)
	data[len(data)/2] ^= 1

	f.manager.config.History = history.NewEnvironment(history.Config{FS: filesystem, ScrubPeriod: period})
	defer func() { require.NoError(t, f.manager.config.History.Close()) }()
	group := damageRecorder{f, make(chan error, 1)}
	f.replica, err = f.manager.openReplica(0, group)
	require.NoError(t, err)
	select {
	case err := <-group.reports:
		require.ErrorIs(t, err, multiraft.ErrDamaged)
	case <-time.After(time.Minute):
		t.Fatal("the scrub reported no damage")
	}

	// A retry of the same keys fails at the damaged block.
	f.replica.SetLeader(true)
	f.propose(newKeyedCommand(2, 0, keyCount))
	proposal, _ := f.replica.TakeProposal(f.now.Add(time.Second))
	position := f.replica.position
	require.ErrorIs(t, f.replica.Apply([]multiraft.Entry{{Term: 1, Index: f.index + 1, Data: proposal.Data}}), multiraft.ErrDamaged)
	require.Equal(t, position, f.replica.position)
}
