package server

import (
	"context"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
)

// sampleWriteRates tells admission how busy the local replicas are, until ctx ends.
func (n *node) sampleWriteRates(ctx context.Context) {
	sampler := admission.RateSampler{Controller: &n.admission}
	for {
		writeCounts := map[uint32]uint64{}
		for shardIndex, replica := range n.shards.ListReplicas() {
			writeCounts[shardIndex] = replica.GetWriteCount()
		}
		if !wait.Sleep(ctx, sampler.AddSample(time.Now(), writeCounts)) {
			return
		}
	}
}
