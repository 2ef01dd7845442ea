package doorbell

import (
	"testing"
	"time"
)

// The relays and collectors keep running while every replica of every shard goes back.
func TestRelaysAdoptTheRootsOfRestoredReplicas(t *testing.T) {
	runLargeCluster(t, func(t *testing.T, c *testCluster, subscribers []*testSubscriber) {
		c.publishAll(200, 0)
		requireAllShards(time.Second, 200, subscribers)
		for _, subscriber := range subscribers {
			subscriber.mutex.Lock()
			clear(subscriber.generations)
			subscriber.mutex.Unlock()
		}
		c.publishAll(4, 0)
		requireAllShards(2*time.Second, 4, subscribers)
		c.publishAll(5, 0)
		requireAllShards(time.Second, 5, subscribers)
	})
}
