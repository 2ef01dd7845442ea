package main

import (
	"errors"
	"fmt"
	"os/exec"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// A run that isolates a node has a network namespace of its own, whose only interface is the loopback.
// Each node has an address there, on which its members listen and from which they connect to their
// peers. etcd binds only non-loopback source addresses, so these are from the range for benchmarks.
const (
	clientPrefix      = "198.18.0.1/16"
	packetFilterTable = "ip isolation"
)

func formatNodeAddress(node int) string { return fmt.Sprintf("198.18.%d.%d", 1+node/256, node%256) }

// runNetworkCommand never changes a namespace that other programs use.
func runNetworkCommand(name string, arguments ...string) error {
	if !localcluster.IsInOwnNetwork() {
		return errors.New("isolating a node needs a process that RunInOwnNetwork started")
	}
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v (--faults kill,pause needs no ip or nft): %w: %s", name, arguments, err, output)
	}
	return nil
}

// prepareNetwork makes the nodes' addresses local, and creates an empty packet filter.
func prepareNetwork() error {
	return errors.Join(
		runNetworkCommand("ip", "link", "set", "lo", "up"),
		runNetworkCommand("ip", "address", "add", clientPrefix, "dev", "lo"),
		runNetworkCommand("nft", fmt.Sprintf("add table %[1]s; add chain %[1]s input { type filter hook input priority 0; }", packetFilterTable)))
}

// Isolate drops the packets on arrival, so that no sender gets an error.
func (s *store) Isolate(node int) error {
	return runNetworkCommand("nft", fmt.Sprintf("add rule %[1]s input ip saddr %[2]s drop; add rule %[1]s input ip daddr %[2]s drop", packetFilterTable, formatNodeAddress(node)))
}

func (s *store) Heal() error { return runNetworkCommand("nft", "flush table "+packetFilterTable) }
