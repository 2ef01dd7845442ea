package check

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/fourwinds-freight/rootdiff/internal/testing/linkfault"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const (
	maxNodeMemoryBytes = 2 << 30
	// ScrubPeriod keeps the scrub running through every fault, so that a false finding fails the run too.
	ScrubPeriod = 6 * time.Second
	// undoEnvironment makes a power loss undo the unsynced creations, renames and removals of a node with fault hooks.
	undoEnvironment = "FAULT_HOOKS_UNDO_ENTRIES=1"
)

// processCluster is a Cluster of local processes. Power losses, clock offsets and disk faults need the fault hooks of test/planted.
type processCluster struct {
	*localcluster.Cluster
	exitHandler atomic.Pointer[func(int, error)]
}

func startProcessCluster(ctx context.Context, options *Options) (_ *processCluster, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	c := &processCluster{}
	c.SetExitHandler(func(int, error) {}) // An exit fails the start.
	var sites []string
	if options.HasSites {
		sites = SiteNames
	}
	c.Cluster, err = localcluster.Start(ctx, localcluster.Config{
		Binary: options.Binary, Directory: options.Directory, Temporary: true, Proxies: true, TLS: true, Sites: sites,
		NodeCount: options.NodeCount, ShardCount: options.ShardCount, ReplicaCount: options.ReplicaCount, Retention: options.Retention,
		// A small cache makes diffs read segment files.
		ExtraArguments: []string{"--cache-size=16MiB", "--memory-limit=1GiB", "--scrub-period=" + ScrubPeriod.String()},
		Environment:    []string{"GOMAXPROCS=4", undoEnvironment}, MaxRSSBytes: maxNodeMemoryBytes,
		OnExit: func(index int, cause error) { (*c.exitHandler.Load())(index, cause) },
	})
	return c, err
}

func (c *processCluster) ListNodes() (nodes []Node) {
	for _, node := range c.Nodes() {
		nodes = append(nodes, Node{node.GRPCAddress, node.HTTPAddress, node.Site, node.Zone})
	}
	return nodes
}

func (c *processCluster) CutPower(ctx context.Context, indexes []int) (losses []string, _ error) {
	for _, index := range indexes {
		if err := syscall.Kill(c.Nodes()[index].PID, syscall.SIGUSR1); err != nil {
			return nil, err
		}
	}
	for _, index := range indexes {
		path := c.Nodes()[index].DataDirectory + ".power-lost"
		if err := retryUntilSuccess(ctx, recoveryTimeout, func(context.Context) error {
			summary, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			losses = append(losses, string(summary))
			return os.Remove(path)
		}); err != nil {
			return nil, err
		}
	}
	for _, index := range indexes {
		c.Kill(index)
	}
	return losses, nil
}

func (c *processCluster) RebootHost(index int) error {
	path := c.Nodes()[index].MarkerDirectory
	return errors.Join(os.RemoveAll(path), os.RemoveAll(path+".other"))
}

func (c *processCluster) SwapMarkerDirectory(index int) error {
	path := c.Nodes()[index].MarkerDirectory
	return errors.Join(os.MkdirAll(path+".other", 0o700), os.Rename(path, path+".moving"),
		os.Rename(path+".other", path), os.Rename(path+".moving", path+".other"))
}

func (c *processCluster) SetClockOffset(index int, offset time.Duration) error {
	return c.setHookValue(index, ".clock-offset", strconv.Itoa(int(offset.Seconds())))
}

// setHookValue writes value to the file DATA_DIR+suffix, and makes the node's fault hooks read it.
func (c *processCluster) setHookValue(index int, suffix, value string) error {
	node := c.Nodes()[index]
	if err := os.WriteFile(node.DataDirectory+suffix, []byte(value), 0o600); err != nil || !c.IsRunning(index) {
		return err
	}
	return syscall.Kill(node.PID, syscall.SIGUSR2)
}

func (c *processCluster) SetExitHandler(handler func(int, error)) { c.exitHandler.Store(&handler) }
func (c *processCluster) GetNetwork() *linkfault.Table            { return c.Network.Table }
func (c *processCluster) ReadLog(index int) ([]byte, error) {
	return os.ReadFile(c.Nodes()[index].LogPath)
}

func (c *processCluster) DialNode(index int) (*grpc.ClientConn, error) {
	return c.Nodes()[index].DialListener()
}

func (c *processCluster) FetchPath(ctx context.Context, index int, path string) ([]byte, error) {
	return c.Nodes()[index].Fetch(ctx, path)
}

func (c *processCluster) GetDisk(index int) Disk {
	return processDisk{c, index, c.Nodes()[index].DataDirectory}
}

type processDisk struct {
	cluster   *processCluster
	index     int
	directory string
}

func (d processDisk) ListFiles() (paths []string, _ error) {
	err := fs.WalkDir(os.DirFS(d.directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		if errors.Is(err, fs.ErrNotExist) { // A running node deletes directories.
			return nil
		}
		return err
	})
	return paths, err
}

func (d processDisk) ReadFile(path string) ([]byte, error) {
	return os.ReadFile(filepath.Join(d.directory, path))
}

func (d processDisk) SetByte(path string, offset int, value byte) error {
	file, err := os.OpenFile(filepath.Join(d.directory, path), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{value}, int64(offset))
	return errors.Join(err, file.Close())
}

func (d processDisk) TruncateFile(path string, size int) error {
	return os.Truncate(filepath.Join(d.directory, path), int64(size))
}

func (d processDisk) RemoveFile(path string) error {
	return os.Remove(filepath.Join(d.directory, path))
}
func (d processDisk) Erase() error    { return os.RemoveAll(d.directory) }
func (d processDisk) SaveCopy() error { return os.CopyFS(d.directory+".old", os.DirFS(d.directory)) }

func (d processDisk) RestoreCopy() error {
	return errors.Join(d.Erase(), os.Rename(d.directory+".old", d.directory))
}

// faultHooks has the suffix of the file that holds each fault, and its value there.
var faultHooks = map[DiskFault]struct{ suffix, value string }{
	FaultStalledSyncs:      {".sync-stalled", "true"},
	FaultStalledFlushes:    {".files", "flushes"},
	FaultStalledReads:      {".files", "stalled"},
	FaultStalledSpaceQuery: {".files", "statfs"},
	FaultNoDescriptors:     {".files", "exhausted"},
	FaultFailedSync:        {".files", "failed-sync"},
	FaultFailedFlush:       {".files", "failed-flush"},
	FaultOnlyReserve:       {".disk-space", "reserve"},
	FaultNoSpace:           {".disk-space", "none"},
}

func (d processDisk) SetFault(fault DiskFault, isActive bool) error {
	hook := faultHooks[fault]
	if isActive {
		return d.cluster.setHookValue(d.index, hook.suffix, hook.value)
	}
	return errors.Join(os.RemoveAll(d.directory+".sync-failed"), d.cluster.setHookValue(d.index, hook.suffix, ""))
}

func (d processDisk) GetFailedSync() string {
	path, _ := os.ReadFile(d.directory + ".sync-failed") // The file exists only after a failure.
	return string(path)
}
