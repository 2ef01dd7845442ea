package check

import (
	"context"
	"crypto/tls"
	"time"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/testing/linkfault"
)

// Node describes a node of a Cluster.
type Node struct{ GRPCAddress, HTTPAddress, Site, Zone string }

// Cluster is an initialized cluster with TLS, into which faults can be injected. It consists of local processes, or is
// simulated. Nodes are named by their index in ListNodes.
type Cluster interface {
	// ListNodes includes the nodes that do not run.
	ListNodes() []Node
	// AddNode starts a new node, and does not wait for it to join.
	AddNode() (index int, err error)
	// IsRunning is true for a paused node too.
	IsRunning(index int) bool
	// Kill does nothing if the node does not run.
	Kill(index int)
	// Terminate stops the node gracefully, and waits for its exit.
	Terminate(index int) error
	// Restart kills the node if it runs, and starts it. It does not wait for readiness.
	Restart(index int) error
	Pause(index int) error
	Resume(index int) error
	// CutPower kills the nodes, drops their unsynced writes and directory changes, and describes what each has lost.
	CutPower(ctx context.Context, indexes []int) (losses []string, err error)
	// RebootHost gives a node that does not run the host of a new boot, which has no sync marker.
	RebootHost(index int) error
	// SwapMarkerDirectory exchanges the marker directory of a node that does not run with a second one, which is empty at
	// first. A run can reach only one of them, as in a container.
	SwapMarkerDirectory(index int) error
	// SetClockOffset moves the wall clock of the node, also for its later runs.
	SetClockOffset(index int, offset time.Duration) error
	// SetExitHandler sets the function that is called when a node exits by itself.
	SetExitHandler(handler func(index int, cause error))

	GetDisk(index int) Disk
	GetNetwork() *linkfault.Table
	ReadLog(index int) ([]byte, error)

	GetAdministratorTLS() *tls.Config
	// DialNode connects as an administrator. Network faults affect neither it nor FetchPath.
	DialNode(index int) (*grpc.ClientConn, error)
	// FetchPath returns the body of a successful HTTP GET request.
	FetchPath(ctx context.Context, index int, path string) ([]byte, error)
}

// Disk is the data directory of a node. Paths are relative to it. Changes bypass the faults, and are durable.
type Disk interface {
	// ListFiles returns the sorted paths of all regular files.
	ListFiles() ([]string, error)
	ReadFile(path string) ([]byte, error)
	// SetByte changes a file that the node may have open, and never creates one.
	SetByte(path string, offset int, value byte) error
	TruncateFile(path string, size int) error
	RemoveFile(path string) error
	// Erase deletes all files of a node that does not run.
	Erase() error
	// SaveCopy copies the files of a node that is paused or does not run. RestoreCopy consumes that copy.
	SaveCopy() error
	RestoreCopy() error
	// SetFault starts or ends a fault. Only FaultOnlyReserve and FaultNoSpace may last across a restart.
	SetFault(fault DiskFault, isActive bool) error
	// GetFailedSync returns the path of the file whose sync the active fault has failed, or "".
	GetFailedSync() string
}

// DiskFault is a lasting fault of a Disk.
type DiskFault int

const (
	// FaultStalledSyncs blocks every sync.
	FaultStalledSyncs DiskFault = iota
	// FaultStalledFlushes blocks the syncs of the shards' files.
	FaultStalledFlushes
	// FaultStalledReads blocks every read at an offset.
	FaultStalledReads
	// FaultStalledSpaceQuery blocks the query for free space.
	FaultStalledSpaceQuery
	// FaultNoDescriptors fails every open with EMFILE.
	FaultNoDescriptors
	// FaultFailedSync fails the next sync with EIO, and drops its data.
	FaultFailedSync
	// FaultFailedFlush is FaultFailedSync for the shards' files.
	FaultFailedFlush
	// FaultOnlyReserve reports that no space is free, although writes succeed.
	FaultOnlyReserve
	// FaultNoSpace also fails every write that extends a file with ENOSPC.
	FaultNoSpace
)
