package group

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

// callRecorder is a Node that records the number of heartbeats in each call.
type callRecorder chan int

func (callRecorder) GetTopology() *rootdiffv1.Topology { return newTopology(1) }

func (r callRecorder) CallCoordinator(request *peerpb.GroupHeartbeats) (*peerpb.GroupAssignments, error) {
	r <- len(request.Heartbeats)
	response := new(peerpb.GroupAssignments)
	for range request.Heartbeats {
		response.Results = append(response.Results, new(peerpb.GroupResult))
	}
	return response, nil
}

func TestLargeFilterSharesNoCall(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var largeFilter [][]byte
		for index := range byte(8) {
			largeFilter = append(largeFilter, bytes.Repeat([]byte{index}, wire.MaxKeyBytes))
		}
		calls := make(callRecorder, 3)
		forwarder := NewForwarder(calls)
		var members sync.WaitGroup
		for _, filter := range [][][]byte{nil, largeFilter, nil} {
			members.Go(func() {
				_, err := forwarder.ConfirmCursors(auth.WithPrincipal(t.Context(), auth.Unrestricted), &rootdiffv1.ConfirmCursorsRequest{Group: groupName, Prefixes: filter})
				assert.NoError(t, err)
			})
		}
		members.Wait()
		require.Len(t, calls, 2)
		require.ElementsMatch(t, []int{1, 2}, []int{<-calls, <-calls})
	})
}
