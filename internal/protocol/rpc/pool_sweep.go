package rpc

import (
	"time"

	"google.golang.org/grpc/connectivity"
)

// An idle connection has no socket, but still has three goroutines and about 30 KB. A pool with more than
// keptConnectionCount connections therefore drops the idle ones.
const (
	keptConnectionCount = 16
	sweepInterval       = time.Second
	// protectedSweepCount is 2 because the first sweep may follow a Get at once.
	protectedSweepCount = 2
)

// protectFromSweep gives the caller of Get a sweepInterval to start its call, and schedules a sweep if
// one is needed. The caller holds p.mutex.
func (p *Pool) protectFromSweep(address string) {
	if p.recentAddresses == nil && len(p.connections) >= keptConnectionCount {
		p.recentAddresses = map[string]int{}
		time.AfterFunc(sweepInterval, p.closeIdleConnections)
	}
	if p.recentAddresses != nil {
		p.recentAddresses[address] = protectedSweepCount
	}
}

// closeIdleConnections is one sweep. It schedules the next while the pool stays large.
func (p *Pool) closeIdleConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for address, sweepCount := range p.recentAddresses {
		p.recentAddresses[address]--
		if sweepCount == 1 {
			delete(p.recentAddresses, address)
		}
	}
	for address, connection := range p.connections {
		if p.recentAddresses[address] == 0 && connection.GetState() == connectivity.Idle {
			p.removeLocked(address, connection.ClientConn)
		}
	}
	if len(p.connections) > keptConnectionCount {
		time.AfterFunc(sweepInterval, p.closeIdleConnections)
	} else {
		p.recentAddresses = nil
	}
}
