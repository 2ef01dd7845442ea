package push

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// The consumers do not read during the 100 ms of the burst, which is too short for a stall.
func TestQueuedPushesCountTowardTheClientBudget(t *testing.T) {
	runNode(t, func(t *testing.T, n *testNode) {
		for range 4 {
			n.openStream().subscribe(0, 0, false)
		}
		source, value := rand.NewChaCha8([32]byte{}), make([]byte, 200<<10)
		for index := range 20 {
			_, _ = source.Read(value)
			n.publishValue(0, fmt.Sprint(index), string(value), 0)
			time.Sleep(5 * time.Millisecond)
		}
		synctest.Wait()
		n.service.mutex.Lock()
		subscriberCount, queuedBytes := len(n.service.subscribers), int64(0)
		for _, subscriber := range n.service.subscribers {
			queuedBytes += subscriber.queueBytes.Load()
		}
		n.service.mutex.Unlock()
		require.Equal(t, 4, subscriberCount)
		var violation error
		if usedBytes := n.service.config.Budget.Stats().UsedBytes; queuedBytes > 2*usedBytes {
			violation = fmt.Errorf("the queues have %d bytes, and the budget counts %d", queuedBytes, usedBytes)
		}
		knownbug.ExpectFailure(t, "overload-1", violation)
	})
}
