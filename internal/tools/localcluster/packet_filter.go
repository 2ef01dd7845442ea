package localcluster

import (
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
)

const packetFilterTable = "ip rootdiff"

// DropPackets makes the kernel discard all gRPC packets to and from the node, on arrival, so that no
// sender gets an error. It needs Config.PacketFilter.
func (c *Cluster) DropPackets(index int) error { return c.addDropRules(index, "") }

// LosePackets is DropPackets for a random lossPercent of the packets, from 0 to 99.
func (c *Cluster) LosePackets(index, lossPercent int) error {
	return c.addDropRules(index, fmt.Sprintf("numgen random mod 100 < %d", lossPercent))
}

// addDropRules gives each packet of the node one trial of condition.
func (c *Cluster) addDropRules(index int, condition string) error {
	address, err := netip.ParseAddrPort(c.Nodes()[index].ListenAddress)
	if err != nil {
		return err
	}
	return runPacketFilter(fmt.Sprintf(`add table %[1]s
add chain %[1]s input { type filter hook input priority 0; }
add chain %[1]s faulty
add rule %[1]s faulty %[4]s drop
add rule %[1]s input ip saddr %[2]s goto faulty
add rule %[1]s input ip daddr %[2]s goto faulty
add rule %[1]s input tcp sport %[3]d goto faulty
add rule %[1]s input tcp dport %[3]d goto faulty`, packetFilterTable, getSourceAddress(index), address.Port(), condition))
}

// RestorePackets ends every DropPackets and LosePackets.
func (c *Cluster) RestorePackets() error {
	return runPacketFilter(fmt.Sprintf("add table %[1]s\ndelete table %[1]s", packetFilterTable))
}

// runPacketFilter never changes the rules of a namespace that other programs use.
func runPacketFilter(script string) error {
	if !IsInOwnNetwork() {
		return fmt.Errorf("dropping packets needs a process that RunInOwnNetwork started")
	}
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(script + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("nft (from the nftables package): %w: %s", err, output)
	}
	return nil
}
