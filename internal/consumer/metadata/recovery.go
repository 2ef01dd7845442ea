package metadata

import "github.com/fourwinds-freight/rootdiff/internal/protocol/peerpb"

// ListRecoveryGenerations returns Topology.RecoveryGenerations.
func ListRecoveryGenerations(state *peerpb.ClusterState) map[uint32]uint64 {
	generations := map[uint32]uint64{}
	for _, record := range state.Shards {
		for _, gap := range record.GetGaps() {
			generations[record.Group] = gap.BeforeGeneration
		}
	}
	return generations
}
