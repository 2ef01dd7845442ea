package server

import (
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/replication/multiraft"
)

// standbyAccess implements catchup.Standby.
type standbyAccess struct{ node *node }

func (s standbyAccess) AwaitGeneration(shardIndex uint32, generation uint64, done func(error)) {
	if !s.node.agent.HasStandbyCopy(shardIndex) {
		done(nil)
		return
	}
	finish := func(err error) {
		if err != nil {
			err = apierror.New(apierror.Unavailable, "shard %d, generation %d: %v", shardIndex, generation, err)
		}
		done(err)
	}
	if group := s.node.host.GetGroup(shardIndex); group != nil {
		group.AwaitStandby(generation, finish)
	} else {
		finish(multiraft.ErrClosed)
	}
}

func (s standbyAccess) GetLossGeneration(shardIndex uint32, recoveryGeneration uint64) uint64 {
	topology := s.node.agent.GetTopology()
	if topology.GetRecoveryGenerations()[shardIndex] < recoveryGeneration {
		return recoveryGeneration
	}
	return min(topology.GetStandbyLossGenerations()[shardIndex], recoveryGeneration)
}
