package catchup

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestBorrowedPageStaysIntactUntilItsLastRelease(t *testing.T) {
	runShard(t, Config{}, func(t *testing.T, s *testShard) {
		slow, fast := s.openConsumer(), s.openConsumer()
		request := &rootdiffv1.PageRead{From: s.publishKeys(20, 1), To: s.publishKeys(20, 1)}
		fast.readPage(request)
		slow.Submit([]*rootdiffv1.PageRead{request})
		held := <-slow.results
		require.True(t, IsBorrowed(held))
		expected := bytes.Clone(held.Changes)
		for range 10 {
			time.Sleep(2 * pageLifetime)
			request = &rootdiffv1.PageRead{From: request.To, To: s.publishKeys(20, 1)}
			require.NotEqual(t, expected, fast.readPage(request).Changes)
			require.Equal(t, expected, held.Changes)
		}
		buffer := slow.buffers[held]
		slow.Release(held)
		require.Zero(t, buffer.referenceCount)
	})
}
