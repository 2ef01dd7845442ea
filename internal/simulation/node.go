package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/node/server"
	"github.com/fourwinds-freight/rootdiff/internal/simulation/disk"
	"github.com/fourwinds-freight/rootdiff/internal/simulation/network"
	"github.com/fourwinds-freight/rootdiff/internal/simulation/process"
	"github.com/fourwinds-freight/rootdiff/internal/storage/raftlog"
	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
)

const (
	firstPort       = 24600
	markerDirectory = disk.VolatileDirectory + "/rootdiff"
	// terminateTimeout is how long a graceful stop may take.
	terminateTimeout = 15 * time.Second
	// operationTimeout bounds the wait of a power loss for an operation that it can interrupt.
	operationTimeout    = 300 * time.Millisecond
	maxSyncHangDuration = 100 * time.Millisecond
)

// node is a machine.
type node struct {
	check.Node
	index       int
	disk        *disk.Disk
	host        *network.Host
	log         *os.File
	clockOffset time.Duration
	rebootCount int
	// current is nil while the node does not run.
	current *nodeProcess
}

type nodeProcess struct {
	process.Process
	// stop is SIGTERM.
	stop       context.CancelFunc
	isStopping bool
	// ended is closed when the process has exited or was killed. err is then the cause of an exit.
	ended chan struct{}
	err   error
}

func (c *Cluster) addNode() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.nodes)
	n := &node{index: index, disk: disk.New(), host: c.network.AddHost(index), log: c.createLog(fmt.Sprintf("node%d.log", index+1))}
	n.GRPCAddress, n.HTTPAddress = fmt.Sprintf("%s:%d", nodeHost, firstPort+2*index), fmt.Sprintf("%s:%d", nodeHost, firstPort+2*index+1)
	n.disk.KeepsWriteOrder = c.config.KeepsWriteOrder
	if len(c.config.Zones) > 0 {
		n.Zone = c.config.Zones[index%len(c.config.Zones)]
	}
	if len(c.config.Sites) > 0 {
		n.Site = c.config.Sites[min(index, len(c.config.Sites)-1)]
	}
	c.nodes = append(c.nodes, n)
	return index
}

func (c *Cluster) getNode(index int) *node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[index]
}

// logEvent adds a line of the simulation to the node's log.
func (n *node) logEvent(format string, arguments ...any) {
	fmt.Fprintf(n.log, "time=%s simulation: %s\n", time.Now().Format(logTimeLayout), fmt.Sprintf(format, arguments...))
}

const logTimeLayout = "15:04:05.000000"

// newLogger returns a logger whose times ignore the node's clock offset, so that the logs of all nodes can be merged with sort.
func (n *node) newLogger() *slog.Logger {
	origin := time.Now()
	return slog.New(slog.NewTextHandler(n.log, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			attribute.Value = slog.StringValue(origin.Add(time.Since(origin)).Format(logTimeLayout))
		}
		return attribute
	}}))
}

func (c *Cluster) newServerConfig(n *node) server.Config {
	name := fmt.Sprintf("node%d", n.index+1)
	host := raftlog.HostIdentity{MachineID: name, HostName: name, BootID: fmt.Sprint(n.rebootCount)}
	config := server.Config{
		Environment:   &server.Environment{FS: n.disk, Listen: n.host.Listen, Dial: n.host.Dial, Host: host, GetDirectoryID: n.disk.GetDirectoryID},
		DataDirectory: disk.DataDirectory, MarkerDirectory: markerDirectory,
		ListenAddress: n.GRPCAddress, HTTPListenAddress: n.HTTPAddress, Site: n.Site, Zone: n.Zone, TLS: c.getCertificateFiles(nodeHost), Logger: n.newLogger(),
		// A small cache makes diffs read segment files.
		CacheBytes: 16 << 20, MemoryLimitBytes: 1 << 30, ScrubPeriod: check.ScrubPeriod, RepairBytesPerSecond: 512 << 20,
	}
	for _, seed := range c.ListNodes() {
		if seed != n.Node {
			config.JoinAddresses = append(config.JoinAddresses, seed.GRPCAddress)
		}
	}
	if c.config.ConfigureNode != nil {
		c.config.ConfigureNode(n.index, &config)
	}
	return config
}

// Restart implements check.Cluster, as do the exported methods below.
func (c *Cluster) Restart(index int) error {
	c.Kill(index)
	n, p := c.getNode(index), &nodeProcess{ended: make(chan struct{})}
	n.logEvent("start")
	n.current = p
	n.host.RestorePower()
	p.SetWallClockOffset(n.clockOffset)
	ctx, stop := context.WithCancel(context.Background())
	config, returned := c.newServerConfig(n), make(chan error, 1)
	p.stop = stop
	exit := func(err error) {
		select {
		case returned <- err:
		default: // Another goroutine of the process came first.
		}
	}
	p.SetPanicHandler(func(cause any) {
		n.logEvent("panic: %v\n%s", cause, debug.Stack())
		if !c.config.AllowsPanics {
			c.t.Errorf("node%d panicked at %s: %v\n%s", index+1, time.Now().Format(logTimeLayout), cause, debug.Stack())
		}
		exit(fmt.Errorf("panic: %v", cause))
	})
	p.Go(func() { exit(server.Run(ctx, config)) })
	go func() {
		select {
		case <-p.ended:
		case p.err = <-returned:
			if n.endProcess(p, fmt.Sprintf("exit: %v", p.err)) && !p.isStopping {
				c.getExitHandler()(index, p.err)
			}
		}
	}()
	return nil
}

// endProcess returns false if p has ended already.
func (n *node) endProcess(p *nodeProcess, event string) bool {
	if p == nil {
		return false
	}
	p.Kill()
	if n.current != p {
		return false
	}
	n.current = nil
	n.host.CloseSockets()
	n.logEvent("%s", event)
	close(p.ended)
	return true
}

func (c *Cluster) Kill(index int) {
	n := c.getNode(index)
	n.endProcess(n.current, "kill")
}

func (c *Cluster) Terminate(index int) error {
	n := c.getNode(index)
	p := n.current
	if p == nil {
		return nil
	}
	n.logEvent("terminate")
	p.isStopping = true
	p.Go(p.stop)
	p.Resume()
	select {
	case <-p.ended:
		return p.err
	case <-time.After(terminateTimeout):
		c.Kill(index)
		return fmt.Errorf("node%d was killed because it still ran %s after SIGTERM", index+1, terminateTimeout)
	}
}

// signalProcess fails if the node does not run.
func (c *Cluster) signalProcess(index int, event string, signal func(*process.Process)) error {
	n := c.getNode(index)
	p := n.current
	if p == nil {
		return fmt.Errorf("%s of node%d: %w", event, index+1, os.ErrProcessDone)
	}
	signal(&p.Process)
	n.logEvent("%s", event)
	return nil
}

func (c *Cluster) Pause(index int) error {
	return c.signalProcess(index, "pause", (*process.Process).Pause)
}

func (c *Cluster) Resume(index int) error {
	return c.signalProcess(index, "resume", (*process.Process).Resume)
}

// CutPower usually waits for one of the next operations of disk.GetNextOperation on one of the nodes. It then blocks all syncs for
// a moment, in which whatever is acknowledged without one gets lost. The hosts stay silent until Restart.
func (c *Cluster) CutPower(_ context.Context, indexes []int) (losses []string, _ error) {
	if len(indexes) == 0 {
		return nil, errors.New("a power loss needs at least one node")
	}
	target, deadline := c.getNode(indexes[rand.IntN(len(indexes))]), time.Now().Add(operationTimeout)
	for range rand.IntN(12) {
		select {
		case <-target.disk.GetNextOperation():
		case <-time.After(time.Until(deadline)):
		}
	}
	for _, index := range indexes {
		_ = c.getNode(index).disk.SetFault(check.FaultStalledSyncs, true) // It cannot fail.
	}
	time.Sleep(rand.N(maxSyncHangDuration))
	for _, index := range indexes {
		n := c.getNode(index)
		_ = c.Pause(index) // It need not run.
		n.host.CutPower()
		c.Kill(index)
		_ = n.disk.SetFault(check.FaultStalledSyncs, false)
		n.rebootCount++
		losses = append(losses, n.disk.CutPower())
		n.logEvent("a power loss dropped %s", losses[len(losses)-1])
	}
	return losses, nil
}

func (c *Cluster) RebootHost(index int) error {
	n := c.getNode(index)
	n.logEvent("reboot")
	n.rebootCount++
	n.disk.ClearVolatileDirectory()
	return nil
}

func (c *Cluster) SwapMarkerDirectory(index int) error {
	n, other, moving := c.getNode(index), markerDirectory+".other", markerDirectory+".moving"
	n.logEvent("swap of the marker directory")
	return errors.Join(n.disk.MkdirAll(other, 0o700), n.disk.Rename(markerDirectory, moving),
		n.disk.Rename(other, markerDirectory), n.disk.Rename(moving, other))
}

func (c *Cluster) SetClockOffset(index int, offset time.Duration) error {
	n := c.getNode(index)
	n.logEvent("clock offset %s", offset)
	if n.clockOffset = offset; n.current != nil {
		n.current.SetWallClockOffset(offset)
	}
	return nil
}

func (c *Cluster) AddNode() (index int, err error) {
	index = c.addNode()
	return index, c.Restart(index)
}

func (c *Cluster) ListNodes() (nodes []check.Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, n := range c.nodes {
		nodes = append(nodes, n.Node)
	}
	return nodes
}

func (c *Cluster) SetExitHandler(handler func(index int, cause error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.exitHandler = handler
}

func (c *Cluster) getExitHandler() func(index int, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.exitHandler
}

func (c *Cluster) IsRunning(index int) bool          { return c.getNode(index).current != nil }
func (c *Cluster) GetDisk(index int) check.Disk      { return c.getNode(index).disk }
func (c *Cluster) ReadLog(index int) ([]byte, error) { return os.ReadFile(c.getNode(index).log.Name()) }
