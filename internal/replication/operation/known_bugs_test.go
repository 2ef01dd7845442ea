package operation

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

func TestBeginDoesNotFenceTheStepOfAnUnrelatedOperation(t *testing.T) {
	f := newTableFixture(t)
	step := f.beginRun(ID{1}, 1, nil)
	f.beginRun(ID{2}, 1, nil)
	outcome := f.applyCommand(Command{Header: step})
	require.Nil(t, outcome.Refusal)
	var violation error
	if outcome.IsFenced {
		violation = errors.New("the step is fenced, so its records must be uploaded again")
	}
	knownbug.ExpectFailure(t, "rights-3", violation)
}

// A command names no token, so the table cannot limit the share of one.
func TestPartialUndosLeaveSpaceForTheUndoOfAnotherOperation(t *testing.T) {
	f := newTableFixture(t)
	deletion, other := ID{1}, ID{2}
	require.Nil(t, f.applyCommand(Command{Header: f.beginRun(deletion, 1, nil)}).Refusal)
	require.Nil(t, f.applyCommand(Command{Header: f.beginRun(other, 1, nil)}).Refusal)
	beginUndo := func(id, target ID) (Header, Outcome) {
		header := Header{ID: id, RunID: 1, IsUndo: true, Target: Target{ID: target}, FenceIndex: f.fenceIndex}
		return header, f.applyCommand(Command{Header: header})
	}
	for index := range 2100 {
		step, outcome := beginUndo(ID{3, byte(index >> 8), byte(index)}, other)
		if outcome.Refusal != nil {
			break
		}
		step.Sequence, step.FenceIndex = 1, outcome.FenceIndex
		f.applyCommand(Command{Header: step, LastKey: make([]byte, 4096)})
	}
	var violation error
	if _, outcome := beginUndo(ID{4}, deletion); outcome.Refusal != nil {
		require.ErrorIs(t, outcome.Refusal, apierror.Overloaded)
		violation = outcome.Refusal
	}
	knownbug.ExpectFailure(t, "rights-10", violation)
}
