// Package localcluster runs a rootdiff cluster on this machine, one process per node, and injects
// process and network faults into it. Nodes are named by their index, from 0; Node.ID is the ID
// that the cluster assigned. On Linux the nodes die with the process that started them.
package localcluster

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

const (
	defaultNodeCount  = 3
	defaultShardCount = 512
)

// Config describes a cluster. Where Directory holds a cluster already, zero values of NodeCount,
// ShardCount, ReplicaCount and BasePort mean the existing ones.
type Config struct {
	// Binary is the rootdiff executable. The default is this executable.
	Binary string
	// Directory holds cluster.json, nodeN/ and nodeN.log.
	Directory string
	// Temporary puts the cluster in a new subdirectory of Directory (default: the system's
	// temporary directory). Stop deletes it and the nodes' sync markers.
	Temporary bool

	NodeCount    int           // Default 3.
	ShardCount   int           // Default 512.
	ReplicaCount int           // Default 3, or 1 with fewer than 3 nodes.
	Retention    time.Duration // Applies to a new cluster only. 0 is the server's default.
	RepairGrace  time.Duration // As Retention.
	// BasePort gives node i the ports BasePort+2i (gRPC) and BasePort+2i+1 (HTTP). 0 picks free ports.
	BasePort int
	// DefaultBasePort replaces a BasePort of 0 in a new cluster.
	DefaultBasePort int
	// JoinInOrder starts new nodes one at a time, so that node N of the directory gets the ID N. It is off
	// by default because it delays the start by one join per node. Turn it on where people read the IDs.
	// See journal/interfaces.md.
	JoinInOrder bool
	// Sites get NodeCount nodes each, in order. The first is the primary site. Later nodes go to the site with the fewest.
	Sites []string
	// Zones are assigned to the nodes in rotation.
	Zones []string

	// ExtraArguments are appended to every "rootdiff serve" command line.
	ExtraArguments []string
	// Environment holds NAME=value entries that are added to this process's environment.
	Environment []string
	// MaxRSSBytes, if positive, kills a node whose resident memory exceeds it. It needs Linux.
	MaxRSSBytes int64
	// Proxies routes all gRPC traffic through this process, which enables Cluster.Network. It is
	// off by default because forwarding costs CPU and latency. It needs all of 127.0.0.0/8 to be
	// loopback addresses, as on Linux.
	Proxies bool
	// PacketFilter enables Cluster.DropPackets, which costs nothing outside a fault. It is off by default
	// because it needs nft and a process that RunInOwnNetwork started. Turn it on for loads that Proxies
	// cannot carry. See journal/benchmark-isolation.md.
	PacketFilter bool
	// TLS gives a temporary cluster certificates, so that it requires a credential on every request.
	TLS bool
	// SlowDiskNodes are subject to Cluster.SetSyncDelay. Each of their syncs passes through this process. It needs Linux.
	SlowDiskNodes []int
	// OnExit, if set, is called when a node exits other than through Kill, Terminate or Stop.
	OnExit func(index int, err error)
}

// prepareDirectory resolves Binary and Directory to absolute paths and creates the directory.
func (c *Config) prepareDirectory() (err error) {
	if c.Binary == "" {
		c.Binary, err = os.Executable()
		if err != nil {
			return err
		}
	}
	if c.Temporary {
		c.Directory = cmp.Or(c.Directory, os.TempDir())
	}
	if c.Directory == "" {
		return fmt.Errorf("a cluster that is not temporary needs a directory")
	}
	c.Directory, err = filepath.Abs(c.Directory)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(c.Directory, 0o750); err != nil {
		return err
	}
	if c.Temporary {
		c.Directory, err = os.MkdirTemp(c.Directory, "rootdiff-cluster-")
	}
	return err
}
