package multiraft

import (
	"encoding/hex"
	"fmt"
)

// auditTimeoutTicks ends an audit that found no majority.
const auditTimeoutTicks = 2 * ticksPerSecond

// audit collects every member's digest at one index, after a peer's has differed
// from the leader's. The leader's own has no more weight than any voter's.
type audit struct {
	// own is the leader's digest; index 0 means that no audit is in progress.
	own         indexedDigest
	timeoutTick int64
}

// getDigest returns the digest at index if that is known, and otherwise the latest.
func (r *replica) getDigest(index uint64) (result indexedDigest) {
	if !r.hasOpenMachine() {
		return result
	}
	if index != 0 {
		if digest, isKnown := r.machine.GetDigest(index); isKnown {
			return indexedDigest{index, digest}
		}
	}
	result.index, result.digest = r.machine.GetLatestDigest()
	return result
}

func (r *replica) recordDigest(p *peer, digest indexedDigest) {
	if digest.index == r.leadership.audit.own.index {
		p.auditedDigest = digest
	}
	if p.uncheckedDigest.index == 0 {
		p.uncheckedDigest = digest
	}
}

func (r *replica) auditDigests() {
	l := r.leadership
	if !r.hasOpenMachine() {
		return
	}
	for _, p := range l.peers {
		reported := p.uncheckedDigest
		if reported.index == 0 || reported.index > r.group.appliedIndex.Load() {
			continue
		}
		p.uncheckedDigest = indexedDigest{}
		own, isKnown := r.machine.GetDigest(reported.index)
		if isKnown && own != reported.digest && l.audit.own.index == 0 {
			l.audit = audit{indexedDigest{reported.index, own}, r.worker.tickCount + auditTimeoutTicks}
			p.auditedDigest = reported
		}
	}
	if l.audit.own.index == 0 {
		return
	}

	majority, hasMajority := r.findMajorityDigest()
	if hasMajority {
		for _, p := range l.peers {
			if p.auditedDigest.index == majority.index && p.auditedDigest != majority {
				p.majorityDigest = majority
			}
		}
		if l.audit.own != majority {
			r.markDiverged(majority, l.audit.own.digest)
		}
		l.audit = audit{}
	} else if r.worker.tickCount >= l.audit.timeoutTick {
		r.logger.Error("replicas' digests differ, and no majority agrees on one", "index", l.audit.own.index)
		l.audit = audit{}
	}
}

func (r *replica) findMajorityDigest() (indexedDigest, bool) {
	own := r.leadership.audit.own
	candidates := []indexedDigest{own}
	for _, p := range r.leadership.peers {
		candidates = append(candidates, p.auditedDigest)
	}
	for _, digest := range candidates {
		if digest.index == own.index && r.hasQuorum(digest == own, func(p *peer) bool { return p.auditedDigest == digest }) {
			return digest, true
		}
	}
	return indexedDigest{}, false
}

// checkDigest handles the digest that a leader found on a majority. It is ignored if the state has been
// replaced by a snapshot since, which shows in an unknown or equal digest.
func (r *replica) checkDigest(majority indexedDigest) {
	if majority.index == 0 || !r.hasOpenMachine() {
		return
	}
	if own, isKnown := r.machine.GetDigest(majority.index); isKnown && own != majority.digest {
		r.markDiverged(majority, own)
	}
}

func (r *replica) markDiverged(majority indexedDigest, own [32]byte) {
	r.worker.host.counters.diverged.Add(1)
	r.isDiverged = true
	r.saveRecord()
	r.group.isDamaged.Store(true)
	r.markDamaged(fmt.Errorf("index %d: expected the majority's digest %s, actual %s",
		majority.index, hex.EncodeToString(majority.digest[:]), hex.EncodeToString(own[:])))
}
