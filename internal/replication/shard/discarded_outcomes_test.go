package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestResultsOfClosedClientsDoNotBlockWrites(t *testing.T) {
	const sessionCount = 12
	s, err := decodeState(nil)
	require.NoError(t, err)
	s.version = wire.FormatVersion3
	outcomes, executionCount := make([]wire.Outcome, maxResultBytes/8), 0
	executeCommand := func(id byte) Result {
		result, refusal, err := s.executeOnce(&Command{Session: SessionID{id}, Sequence: 1}, func() (Result, error) {
			executionCount++
			return Result{Outcomes: outcomes}, nil
		})
		require.NoError(t, err)
		require.Nil(t, refusal)
		return result
	}
	for id := range byte(sessionCount) {
		s.advanceClock(s.clockMs + 1000)
		executeCommand(id)
	}
	require.Zero(t, len(executeCommand(0).Outcomes))
	require.Equal(t, len(outcomes), len(executeCommand(sessionCount-1).Outcomes))
	require.Equal(t, sessionCount, executionCount, "a retry was executed")
}
