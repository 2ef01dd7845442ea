package localcluster

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const memoryCheckInterval = 250 * time.Millisecond

// Usage is a node's resource consumption.
type Usage struct {
	// CPUTime sums all of the node's runs.
	CPUTime time.Duration
	// RSSBytes is 0 while the node is down.
	RSSBytes int64
}

// ReadUsage reads the CPU time and resident memory from /proc.
func (p *Process) ReadUsage() (Usage, error) {
	if !p.IsRunning() {
		state := p.command.ProcessState
		return Usage{CPUTime: state.UserTime() + state.SystemTime()}, nil
	}
	entry, err := procfs.NewProc(p.command.Process.Pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := entry.Stat()
	if err != nil {
		return Usage{}, err
	}
	return Usage{CPUTime: time.Duration(stat.CPUTime() * float64(time.Second)), RSSBytes: int64(stat.ResidentMemory())}, nil
}

// GetUsage reads a node's CPU time and resident memory from /proc.
func (c *Cluster) GetUsage(index int) (Usage, error) {
	c.mutex.Lock()
	current, earlierCPUTime := c.members[index].process, c.members[index].earlierCPUTime
	c.mutex.Unlock()
	usage, err := current.ReadUsage()
	usage.CPUTime += earlierCPUTime
	return usage, err
}

// EnforceMemoryLimit kills p, as an unexpected exit, if its resident memory exceeds maxRSSBytes now.
func (p *Process) EnforceMemoryLimit(maxRSSBytes int64) {
	if !p.IsRunning() {
		return
	}
	if usage, err := p.ReadUsage(); err == nil && usage.RSSBytes > maxRSSBytes {
		reason := fmt.Errorf("killed at %d MiB of resident memory, limit %d MiB", usage.RSSBytes>>20, maxRSSBytes>>20)
		p.killReason.Store(&reason)
		_ = p.command.Process.Kill()
	}
}

// enforceMemoryLimit kills nodes that exceed Config.MaxRSSBytes until ctx ends.
func (c *Cluster) enforceMemoryLimit(ctx context.Context) {
	for {
		processes := c.listProcesses()
		for _, p := range processes {
			p.EnforceMemoryLimit(c.config.MaxRSSBytes)
		}
		if !wait.Sleep(ctx, max(memoryCheckInterval, time.Duration(len(processes))*time.Millisecond)) {
			return
		}
	}
}
