package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/node/goheap"
)

const (
	clusterFileName = "cluster.json"
	// joinAddressCount is the number of first nodes of each site through which the others join.
	joinAddressCount = 5
)

// Node describes one node, as in cluster.json.
type Node struct {
	ID uint32 `json:"id"`
	// PID is that of the node's latest run.
	PID int `json:"pid"`
	// GRPCAddress is the advertised address. With Config.Proxies it is the node's proxy.
	GRPCAddress   string `json:"grpc_address"`
	HTTPAddress   string `json:"http_address"`
	DataDirectory string `json:"data_dir"`
	// Argv starts the node again.
	Argv    []string `json:"argv"`
	Site    string   `json:"site,omitempty"`
	Zone    string   `json:"zone,omitempty"`
	LogPath string   `json:"log_path"`
	// ListenAddress is the node's own gRPC listener, which network faults do not affect.
	ListenAddress string `json:"-"`
	// MarkerDirectory holds this node's sync marker in a temporary cluster. Deleting it while the
	// node is down simulates a reboot.
	MarkerDirectory string `json:"-"`

	administratorTLS *tls.Config // nil for plaintext.
}

type member struct {
	Node
	process        *Process // nil before the first run.
	earlierCPUTime time.Duration
	// exitError is set if the latest run ended unexpectedly.
	exitError error
}

// Cluster is a running local cluster. It is safe for concurrent use, except that calls that start
// or end the same node, and Stop, must not overlap.
type Cluster struct {
	// syncDelay is in nanoseconds; see SetSyncDelay.
	syncDelay atomic.Int64
	// Network injects network faults. It is nil without Config.Proxies.
	Network *Network

	config           Config
	markerDirectory  string
	administratorTLS *tls.Config
	abortStart       context.CancelFunc
	stopMonitor      context.CancelFunc
	monitor          sync.WaitGroup

	mutex        sync.Mutex // Guards the fields below; never held while waiting for a process.
	layout       layout
	members      []*member
	reservations []io.Closer
	sparePorts   []int // Reserved, and not yet assigned.
	exitErrors   []error
	isStarted    bool
	// removedAddresses lists the nodes that exited during the start because the cluster had removed them.
	removedAddresses []string
}

// Start starts the nodes, initializes a new cluster, waits until every shard has a leader, and
// writes cluster.json. ctx bounds only the start; the cluster runs until Stop.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	if err := config.prepareDirectory(); err != nil {
		return nil, err
	}
	ctx, abortStart := context.WithCancel(ctx)
	defer abortStart()
	c := &Cluster{config: config, abortStart: abortStart, stopMonitor: func() {}}
	if err := c.start(ctx); err != nil {
		return nil, errors.Join(cmp.Or(c.findCrashedNode(), err), c.Stop())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isStarted = true
	return c, nil
}

func (c *Cluster) start(ctx context.Context) (err error) {
	var nodeCount int
	c.layout, nodeCount, err = loadLayout(c.config)
	if err != nil {
		return err
	}
	mayHaveSoleVoter := len(c.layout.Nodes) > 0 && (c.layout.ReplicaCount == 1 || !c.layout.Initialized)
	firstOrderedIndex := nodeCount
	if c.config.JoinInOrder {
		firstOrderedIndex = min(len(c.layout.Nodes), nodeCount)
	}
	if c.config.BasePort == 0 && c.config.DefaultBasePort != 0 {
		c.config.BasePort = c.config.DefaultBasePort
		if len(c.layout.Nodes) > 0 {
			c.config.BasePort = c.layout.Nodes[0].GRPC
		}
	}
	if c.config.Temporary {
		c.markerDirectory, err = os.MkdirTemp(markerParentDirectory, "rootdiff-markers-")
		if err != nil {
			return err
		}
	}
	if c.config.TLS {
		if err := c.createCertificates(); err != nil {
			return err
		}
	}
	if c.config.Proxies {
		c.Network = newNetwork()
	}
	if c.config.PacketFilter {
		if err := c.preparePacketFilter(); err != nil {
			return err
		}
	}
	for range nodeCount {
		if _, err := c.addMember(); err != nil {
			return err
		}
	}
	// Scripts wait for cluster.json, so the previous run's must go. The ports are free, so that run has ended.
	if err := os.Remove(filepath.Join(c.config.Directory, clusterFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if c.config.MaxRSSBytes > 0 {
		var monitorContext context.Context
		monitorContext, c.stopMonitor = context.WithCancel(context.Background())
		c.monitor.Go(func() { c.enforceMemoryLimit(monitorContext) })
	}
	if err := c.saveLayout(); err != nil {
		return err
	}
	if mayHaveSoleVoter {
		confirmationContext, cancel := context.WithCancel(ctx)
		var confirmations sync.WaitGroup
		confirmations.Go(func() { c.runDiskConfirmations(confirmationContext) })
		defer confirmations.Wait()
		defer cancel()
	}
	if err := c.startNodes(ctx, firstOrderedIndex); err != nil {
		return err
	}
	return c.WaitUntilReady(ctx)
}

// addMember gives the next node its ports and paths, without starting it.
func (c *Cluster) addMember() (index int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index = len(c.members)
	if index == len(c.layout.Nodes) {
		ports, err := c.assignPorts(index)
		if err != nil {
			return 0, err
		}
		c.layout.Nodes = append(c.layout.Nodes, ports)
	}
	ports := c.layout.Nodes[index]
	if err := errors.Join(checkPort(ports.GRPC), checkPort(ports.HTTP)); err != nil {
		return 0, err
	}
	name := fmt.Sprintf("node%d", index+1)
	node := Node{
		GRPCAddress:   FormatAddress(ports.GRPC),
		ListenAddress: FormatAddress(ports.GRPC),
		HTTPAddress:   FormatAddress(ports.HTTP),
		DataDirectory: filepath.Join(c.config.Directory, name),
		LogPath:       filepath.Join(c.config.Directory, name+".log"),
		Site:          c.layout.getSite(index),

		administratorTLS: c.administratorTLS,
	}
	if len(c.config.Zones) > 0 {
		node.Zone = c.config.Zones[index%len(c.config.Zones)]
	}
	if c.markerDirectory != "" {
		node.MarkerDirectory = filepath.Join(c.markerDirectory, name)
	}
	if c.Network != nil {
		node.GRPCAddress = FormatAddress(ports.Proxy)
		if err := c.Network.addProxy(index, node.GRPCAddress, node.ListenAddress); err != nil {
			return 0, err
		}
	}
	c.members = append(c.members, &member{Node: node})
	return index, nil
}

// selectSeeds returns the first members of each site, among the first memberCount, for a node to join through. Stopped ones come
// last, since they may have been removed from the cluster. It needs c.mutex.
func (c *Cluster) selectSeeds(memberCount int) []*member {
	var seeds, stopped []*member
	for _, node := range c.members[:min(memberCount, len(c.members))] {
		if node.process != nil && !node.process.IsRunning() {
			stopped = append(stopped, node)
		} else {
			seeds = append(seeds, node)
		}
	}
	countBySite := map[string]int{}
	return slices.DeleteFunc(append(seeds, stopped...), func(node *member) bool {
		countBySite[node.Site]++
		return countBySite[node.Site] > joinAddressCount
	})
}

// buildArgv needs c.mutex.
func (c *Cluster) buildArgv(index, seedCount int) []string {
	node := c.members[index]
	argv := []string{c.config.Binary, "serve", "--data-dir", node.DataDirectory, "--listen", node.ListenAddress, "--http-listen", node.HTTPAddress}
	for _, seed := range c.selectSeeds(seedCount) {
		if seed != node {
			argv = append(argv, "--join", seed.GRPCAddress)
		}
	}
	if node.Site != "" {
		argv = append(argv, "--site", node.Site)
	}
	if node.Zone != "" {
		argv = append(argv, "--zone", node.Zone)
	}
	if node.MarkerDirectory != "" {
		argv = append(argv, "--marker-dir", node.MarkerDirectory)
	}
	if c.Network != nil || c.config.PacketFilter {
		argv = append(argv, "--advertise", node.GRPCAddress, "--dial-from", getSourceAddress(index).String())
	}
	return slices.Concat(argv, c.formatTLSFlags(certificateHost), c.config.ExtraArguments)
}

func (c *Cluster) startNode(index int) error { return c.startProcess(index, math.MaxInt) }

// startProcess runs the node's Argv, with only the first seedCount members as seeds.
func (c *Cluster) startProcess(index, seedCount int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	node := c.members[index]
	node.Argv = c.buildArgv(index, math.MaxInt)
	// The nodes share the machine, and each would otherwise size its runtime for all of the cores and half of the memory.
	coreCount := min(max(2, runtime.NumCPU()*5/4/len(c.members)), runtime.NumCPU())
	isOversubscribed := len(c.members) > 8*runtime.NumCPU()
	if isOversubscribed {
		coreCount = 1 // A second thread would only spin for work.
	}
	environment := append([]string{fmt.Sprintf("GOMAXPROCS=%d", coreCount), fmt.Sprintf("ROOTDIFF_MEMORY_PERCENT=%d", goheap.DefaultMemoryPercent/len(c.members))}, c.config.Environment...)
	prepareThread := func() error {
		if isOversubscribed {
			prepareOversubscribedThread()
		}
		if slices.Contains(c.config.SlowDiskNodes, index) {
			return interceptSyncs(&c.syncDelay)
		}
		return nil
	}
	started, err := launchProcess(c.buildArgv(index, seedCount), environment, node.LogPath, prepareThread, func(cause error) { c.recordExit(index, cause) })
	if err != nil {
		return fmt.Errorf("starting the node at %s: %w", node.GRPCAddress, err)
	}
	if node.process != nil {
		usage, _ := node.process.ReadUsage() // It cannot fail after the exit.
		node.earlierCPUTime += usage.CPUTime
	}
	node.process, node.PID, node.exitError = started, started.command.Process.Pid, nil
	return nil
}

func (c *Cluster) recordExit(index int, cause error) {
	c.mutex.Lock()
	node := c.members[index]
	logTail := node.ReadLogTail()
	if !c.isStarted && strings.Contains(logTail[strings.LastIndexByte(logTail, '\n')+1:], "was removed from the cluster") {
		c.removedAddresses = append(c.removedAddresses, node.GRPCAddress)
	} else {
		node.exitError = fmt.Errorf("the node at %s exited (%w); %s ends with:\n%s", node.GRPCAddress, cause, node.LogPath, logTail)
		c.exitErrors = append(c.exitErrors, node.exitError)
		c.abortStart()
	}
	c.mutex.Unlock()
	if c.config.OnExit != nil {
		c.config.OnExit(index, cause)
	}
}

func (c *Cluster) isRemoved(node Node) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Contains(c.removedAddresses, node.GRPCAddress)
}

func (c *Cluster) saveLayout() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return atomicfile.WriteJSON(filepath.Join(c.config.Directory, layoutFileName), c.layout)
}

func (c *Cluster) saveClusterFile() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return atomicfile.WriteJSON(filepath.Join(c.config.Directory, clusterFileName), map[string]any{"nodes": c.copyNodes()})
}

// copyNodes needs c.mutex.
func (c *Cluster) copyNodes() []Node {
	nodes := make([]Node, len(c.members))
	for index, node := range c.members {
		nodes[index] = node.Node
	}
	return nodes
}

// Nodes returns the nodes, by index, whether or not they run.
func (c *Cluster) Nodes() []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.copyNodes()
}

// Endpoints returns the nodes' advertised gRPC addresses.
func (c *Cluster) Endpoints() []string {
	var endpoints []string
	for _, node := range c.Nodes() {
		if !c.isRemoved(node) {
			endpoints = append(endpoints, node.GRPCAddress)
		}
	}
	return endpoints
}

// Directory returns the absolute path of the cluster's directory.
func (c *Cluster) Directory() string { return c.config.Directory }

// ShardCount returns the cluster's number of shards.
func (c *Cluster) ShardCount() int { return c.layout.ShardCount }

// FindNodeIndex returns the index of the node with id, or -1.
func (c *Cluster) FindNodeIndex(id uint32) int {
	return slices.IndexFunc(c.Nodes(), func(node Node) bool { return node.ID == id })
}

// Err reports every exit that Kill, Terminate and Stop did not cause, with the end of its log.
func (c *Cluster) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return errors.Join(c.exitErrors...)
}

func (c *Cluster) getProcess(index int) *Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.members[index].process
}

func (c *Cluster) listProcesses() []*Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	processes := make([]*Process, len(c.members))
	for index, node := range c.members {
		processes[index] = node.process
	}
	return processes
}

// IsRunning reports whether the node has a process, paused or not.
func (c *Cluster) IsRunning(index int) bool { return c.getProcess(index).IsRunning() }

// Kill sends SIGKILL to the node, if it runs, and waits for its exit.
func (c *Cluster) Kill(index int) { c.getProcess(index).Kill() }

// Terminate stops the node gracefully and waits for its exit.
func (c *Cluster) Terminate(index int) error { return c.getProcess(index).Terminate() }

// GetExitCode requires that the node has exited.
func (c *Cluster) GetExitCode(index int) int {
	return c.getProcess(index).command.ProcessState.ExitCode()
}

// Pause stops the node with SIGSTOP.
func (c *Cluster) Pause(index int) error { return c.getProcess(index).Pause() }

// SetSyncDelay makes the syncs of Config.SlowDiskNodes wait for delay each, one after the other on a node.
func (c *Cluster) SetSyncDelay(delay time.Duration) { c.syncDelay.Store(int64(delay)) }

// Resume sends SIGCONT to the node.
func (c *Cluster) Resume(index int) error { return c.getProcess(index).Resume() }

// Restart kills the node if it runs, and starts it again. It does not wait for readiness.
func (c *Cluster) Restart(index int) error {
	c.Kill(index)
	return c.startNode(index)
}

// AddNode starts a new node, which joins the cluster. WaitUntilReady waits for it and sets its ID.
func (c *Cluster) AddNode() (index int, err error) {
	index, err = c.addMember()
	if err != nil {
		return 0, err
	}
	if err := c.saveLayout(); err != nil {
		return 0, err
	}
	return index, c.startNode(index)
}

// Stop ends every node: gracefully, or at once if the cluster is temporary, whose files it deletes.
func (c *Cluster) Stop() error {
	c.stopMonitor()
	c.monitor.Wait()
	var stoppers errgroup.Group
	for _, p := range c.listProcesses() {
		stoppers.Go(func() error {
			if c.config.Temporary {
				p.Kill()
			}
			return p.Terminate()
		})
	}
	err := stoppers.Wait()
	if c.Network != nil {
		c.Network.close()
	}
	for _, reservation := range c.reservations {
		_ = reservation.Close()
	}
	if c.config.Temporary {
		err = errors.Join(err, os.RemoveAll(c.config.Directory), os.RemoveAll(c.markerDirectory))
	}
	return err
}
