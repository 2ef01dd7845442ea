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
func (c *Cluster) DropPackets(index int) error {
	address, err := netip.ParseAddrPort(c.Nodes()[index].ListenAddress)
	if err != nil {
		return err
	}
	return runPacketFilter(fmt.Sprintf(`add table %[1]s
add chain %[1]s input { type filter hook input priority 0; }
add rule %[1]s input ip saddr %[2]s drop
add rule %[1]s input ip daddr %[2]s drop
add rule %[1]s input tcp sport %[3]d drop
add rule %[1]s input tcp dport %[3]d drop`, packetFilterTable, getSourceAddress(index), address.Port()))
}

// RestorePackets ends every DropPackets.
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
