//go:build simulation

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The lost nodes keep their quorums, and every client reaches them. One client has written to them since before the recovery.
func TestClientThatReachesBothSidesUsesTheRecoveredOne(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		l, expected := newSingleShardLoss(t, Config{NodeCount: 3, ShardCount: 1}), map[string]string{}
		l.cluster.GetNetwork().Partition(l.lost, l.survivors)
		l.putKey("lost", "1")
		time.Sleep(2 * time.Second)
		l.requireRecovery()
		for index := range 12 {
			key := fmt.Sprint("new client ", index)
			_, err := l.cluster.NewClient().Put(t.Context(), []byte(l.tag+key), []byte("1"))
			require.NoError(t, err)
			expected[key] = "1"
		}
		for range 8 {
			_, _ = l.store.Put(t.Context(), []byte(l.tag+"old client"), []byte("early")) // Either side may get it.
			time.Sleep(time.Second)
		}
		l.putKey("old client", "late")
		expected["old client"] = "late"
		l.returnLostNodes()
		l.requireDiff("", expected)
	})
}
