package operation

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

// tableFixture applies commands whose steps each change one key. Its clock equals its log index.
type tableFixture struct {
	*testing.T
	*Table
	entry      Entry
	writeCount int
}

func newTableFixture(t *testing.T) *tableFixture { return &tableFixture{T: t, Table: NewTable()} }

func (f *tableFixture) applyCommand(command Command) Outcome {
	f.entry.Index++
	f.entry.ClockMs = f.entry.Index
	decoded, err := DecodeCommand(command.Encode())
	require.NoError(f, err)
	outcome, err := f.Apply(&decoded, f.entry, func() (Result, bool, error) {
		f.writeCount++
		f.entry.Previous = getPosition(f.entry.Index)
		return Result{ChangedCount: 1}, true, nil
	})
	require.NoError(f, err)
	return outcome
}

// beginRun returns the header of the run's first step.
func (f *tableFixture) beginRun(id ID, runID uint64, reverts *Target) Header {
	header := Header{ID: id, RunID: runID, IsUndo: reverts != nil, FenceIndex: f.fenceIndex}
	if reverts != nil {
		header.Target = *reverts
	}
	outcome := f.applyCommand(Command{Header: header})
	require.Equal(f, Outcome{FenceIndex: f.entry.Index, IsRecorded: true}, outcome)
	header.Sequence, header.FenceIndex = 1, outcome.FenceIndex
	return header
}

func TestRepeatedStepReturnsItsFirstResult(t *testing.T) {
	f := newTableFixture(t)
	step := Command{Header: f.beginRun(ID{1}, 1, nil), SkippedCount: 2, LastKey: []byte("last")}
	first := f.applyCommand(step)
	require.Equal(t, Result{ChangedCount: 1, SkippedCount: 2, LastKey: []byte("last")}, first.Result)
	f.beginRun(ID{2}, 1, &Target{ID: ID{1}})
	step.SkippedCount, step.LastKey = 0, nil
	require.Equal(t, first.Result, f.applyCommand(step).Result)
	known, isFound := f.FindOutcome(&step.Header)
	require.True(t, isFound)
	require.Equal(t, first.Result, known.Result)
	require.Equal(t, 1, f.writeCount)
}

func TestStepThatWasOvertakenHasNoEffect(t *testing.T) {
	f := newTableFixture(t)
	first := f.beginRun(ID{1}, 1, nil)
	second := first
	second.Sequence++
	require.Nil(t, f.applyCommand(Command{Header: second}).Refusal)
	require.NotNil(t, f.applyCommand(Command{Header: first}).Refusal)
	require.Equal(t, 1, f.writeCount)
}

func TestSelectedStepAppliesOnlyAtItsPosition(t *testing.T) {
	f := newTableFixture(t)
	step := Command{Header: f.beginRun(ID{1}, 1, nil), IsSelected: true, ExpectedPosition: f.entry.Previous}
	f.entry.Previous = getPosition(f.entry.Index)
	require.ErrorIs(t, f.applyCommand(step).Refusal, apierror.Unavailable)
	require.Zero(t, f.writeCount)
	step.ExpectedPosition = f.entry.Previous
	require.EqualValues(t, 1, f.applyCommand(step).ChangedCount)
}

func TestBeginFencesEveryStepAndEndsConflictingRuns(t *testing.T) {
	imported, undo, other := ID{1}, ID{2}, ID{3}
	for name, test := range map[string]struct {
		isUndoRunning bool
		laterID       ID
		laterTarget   *Target
		isEnded       bool
	}{
		"another operation":            {false, other, nil, false},
		"a continuation":               {false, imported, nil, true},
		"its undo":                     {false, undo, &Target{ID: imported}, true},
		"a second undo":                {true, other, &Target{ID: imported}, false},
		"a continuation of the target": {true, imported, nil, true},
		"an undo of the undo":          {true, other, &Target{ID: undo}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTableFixture(t)
			step := f.beginRun(imported, 1, nil)
			if test.isUndoRunning {
				step = f.beginRun(undo, 1, &Target{ID: imported})
			}
			f.beginRun(test.laterID, 2, test.laterTarget)
			outcome := f.applyCommand(Command{Header: step})
			require.Equal(t, !test.isEnded, outcome.IsFenced)
			require.Zero(t, f.writeCount)
			step.FenceIndex = outcome.FenceIndex
			if outcome = f.applyCommand(Command{Header: step}); test.isEnded {
				require.ErrorIs(t, outcome.Refusal, apierror.ConditionFailed)
			}
			require.Equal(t, test.isEnded, f.writeCount == 0)
		})
	}
}

func TestDelayedBeginEndsNoLaterRun(t *testing.T) {
	f := newTableFixture(t)
	delayed := Header{ID: ID{1}, RunID: 2, FenceIndex: f.beginRun(ID{1}, 1, nil).FenceIndex}
	step := f.beginRun(ID{2}, 1, &Target{ID: ID{1}})
	require.True(t, f.applyCommand(Command{Header: delayed}).IsFenced)
	require.EqualValues(t, 1, f.applyCommand(Command{Header: step}).ChangedCount)
	require.Equal(t, Status{IsRecorded: true, FenceIndex: step.FenceIndex, RevertedCount: 1}, f.GetStatus(ID{1}))
}

func TestOperationKeepsItsTarget(t *testing.T) {
	f := newTableFixture(t)
	step := f.beginRun(ID{2}, 1, &Target{ID: ID{1}})
	step.IsUndo, step.Target = false, Target{}
	require.ErrorIs(t, f.applyCommand(Command{Header: step}).Refusal, apierror.InvalidArgument)
}

func TestStepCannotApplyAgainAfterItsRecordHasExpired(t *testing.T) {
	f := newTableFixture(t)
	step := f.beginRun(ID{1}, 1, nil)
	f.applyCommand(Command{Header: step})
	f.entry.Index++
	f.Expire(f.entry.ClockMs+1, f.entry.Index)
	require.Zero(t, f.byteCount)
	outcome := f.applyCommand(Command{Header: step})
	require.Equal(t, Outcome{FenceIndex: f.fenceIndex, IsFenced: true}, outcome)

	// A live sender continues.
	step.Sequence, step.FenceIndex = 2, outcome.FenceIndex
	require.EqualValues(t, 1, f.applyCommand(Command{Header: step}).ChangedCount)
	require.Equal(t, 2, f.writeCount)
}

func TestConsecutiveStepsShareOneSpan(t *testing.T) {
	f := newTableFixture(t)
	for step := f.beginRun(ID{1}, 1, nil); step.Sequence <= 100; step.Sequence++ {
		f.applyCommand(Command{Header: step})
	}
	require.Equal(t, recordBytes, f.byteCount)
}

func TestFullTableRefusesAllButUndos(t *testing.T) {
	f := newTableFixture(t)
	step := f.beginRun(ID{1}, 1, nil)
	beginAnother := func(isUndo bool) *apierror.Error {
		header := Header{RunID: 1, IsUndo: isUndo, FenceIndex: f.fenceIndex}
		binary.BigEndian.PutUint64(header.ID[8:], f.entry.Index)
		return f.applyCommand(Command{Header: header}).Refusal
	}
	for _, isUndo := range []bool{false, true} {
		require.Nil(t, beginAnother(isUndo))
		refusal := beginAnother(isUndo)
		for refusal == nil {
			refusal = beginAnother(isUndo)
		}
		require.ErrorIs(t, refusal, apierror.Overloaded)
	}
	step.FenceIndex = f.fenceIndex
	require.ErrorIs(t, f.applyCommand(Command{Header: step}).Refusal, apierror.Overloaded)
	require.LessOrEqual(t, len(f.AppendTo(nil)), maxTableBytes)
	f.Expire(f.entry.ClockMs, f.entry.Index)
	require.Nil(t, beginAnother(false))
}

func FuzzReadTable(f *testing.F) {
	table := NewTable()
	header := Header{ID: ID{1}, IsUndo: true, Target: Target{ID: ID{2}}, RunID: 1}
	for index := range uint64(4) {
		table.recordCommand(&header, Entry{getPosition(2 * index), 2*index + 1, index}, Result{LastKey: []byte("key")}, true)
	}
	f.Add(table.AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := wire.NewDecoder(data)
		if decoded := ReadTable(&decoder); decoder.Err() == nil {
			decoder = wire.NewDecoder(decoded.AppendTo(nil))
			require.Equal(t, decoded, ReadTable(&decoder))
			require.NoError(t, decoder.Err())
		}
	})
}
