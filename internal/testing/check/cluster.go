package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// settleDuration exceeds the age of the reports that the cluster's status is made of.
const settleDuration = 1500 * time.Millisecond

var errorLinePattern = regexp.MustCompile(`time=\S+ level=ERROR .*`)

// faultyCluster is a cluster and its fault schedule. Only one goroutine injects faults.
type faultyCluster struct {
	Cluster
	run    *run
	random *rand.Rand
	kinds  []faultKind

	// damagedNode may hold damage that it has not noticed; -1 if none does. Until its disk is replaced
	// no other node loses data, so that a majority of each shard's copies stays intact.
	damagedNode         int
	everDamagedNodes    []int
	everFullNodes       []int
	everFailedSyncNodes []int
	// firstJumpedNode is the node of History.ClockJumpedAt.
	firstJumpedNode int
	// details describes the current fault.
	details []string
	// pausesWrites makes the current fault end with a convergence check.
	pausesWrites bool

	mutex   sync.Mutex // Guards the fields below.
	retired map[int]bool
	// exitingNodes have a fault after which they must exit.
	exitingNodes []int
	// primarySite is that of the last healthy status.
	primarySite string
}

// selectFaults returns the kinds that options name, or all that the nodes support.
func selectFaults(ctx context.Context, options *Options) ([]faultKind, error) {
	hasFeature := func(command string) bool {
		return options.Cluster != nil || options.Binary != "" && exec.CommandContext(ctx, options.Binary, command).Run() == nil
	}
	names, hasHooks := options.Faults, hasFeature("has-fault-hooks")
	hasSmallLimits := hasHooks && hasFeature("has-small-limits")
	isUnsupported := func(kind faultKind) bool {
		return kind.needsHooks && !hasHooks || kind.needsSmallLimits && !hasSmallLimits
	}
	hasWrongSites := func(kind faultKind) bool {
		return kind.needsSites && !options.HasSites || kind.needsOneSite && options.HasSites
	}
	if len(names) == 0 {
		return slices.DeleteFunc(slices.DeleteFunc(slices.Clone(faultKinds), isUnsupported), hasWrongSites), nil
	}
	var kinds []faultKind
	for _, name := range names {
		index := slices.Index(ListFaults(), name)
		if index < 0 {
			return nil, fmt.Errorf("%w: unknown fault %q, expected one of %s", client.ErrInvalidArgument, name, formatList(ListFaults()))
		}
		if isUnsupported(faultKinds[index]) {
			return nil, fmt.Errorf("%w: fault %s needs a node binary with fault hooks, or with small limits too (docs/checking.md)", client.ErrInvalidArgument, name)
		}
		if hasWrongSites(faultKinds[index]) {
			return nil, fmt.Errorf("%w: fault %s needs --sites=%t", client.ErrInvalidArgument, name, !options.HasSites)
		}
		kinds = append(kinds, faultKinds[index])
	}
	return kinds, nil
}

func newFaultyCluster(r *run, cluster Cluster, kinds []faultKind) *faultyCluster {
	c := &faultyCluster{Cluster: cluster, run: r, random: r.newRandom("faults", 0), kinds: kinds, damagedNode: -1, retired: map[int]bool{}}
	c.SetExitHandler(func(index int, cause error) {
		if !c.mayExit(index) {
			r.recordFailure("node%d exited by itself: %v", index+1, cause)
		}
	})
	return c
}

// inspectLogs records the first error that each node logged, unless its files were damaged.
// A replica that diverges or corrupts itself is rebuilt, which clients cannot see.
func (c *faultyCluster) inspectLogs() error {
	for index := range c.ListNodes() {
		text, err := c.ReadLog(index)
		if err != nil {
			return err
		}
		lines := slices.DeleteFunc(errorLinePattern.FindAll(text, -1), func(line []byte) bool {
			return slices.Contains(c.everFullNodes, index) && bytes.Contains(line, []byte("the disk is full")) ||
				slices.Contains(c.everFailedSyncNodes, index) && bytes.Contains(line, []byte(syscall.EIO.Error()))
		})
		if len(lines) > 0 && !slices.Contains(c.everDamagedNodes, index) {
			c.run.recordFailure("node%d, whose files were not damaged, logged %s", index+1, lines[0])
		}
	}
	return nil
}

func (c *faultyCluster) isRetired(index int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.retired[index]
}

func (c *faultyCluster) setExitingNodes(indexes []int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.exitingNodes = indexes
}

func (c *faultyCluster) mayExit(index int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.retired[index] || slices.Contains(c.exitingNodes, index)
}

// listMembers returns the indexes of the nodes that have not been removed.
func (c *faultyCluster) listMembers() (indexes []int) {
	for index := range c.ListNodes() {
		if !c.isRetired(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (c *faultyCluster) getEndpoints() (endpoints []string) {
	for _, index := range c.listMembers() {
		endpoints = append(endpoints, c.ListNodes()[index].GRPCAddress)
	}
	return endpoints
}

// callAdmin repeats call against the running members, bypassing network faults, until it succeeds.
func (c *faultyCluster) callAdmin(ctx context.Context, call func(context.Context, rootdiffv1.AdminClient) error) error {
	attemptCount := 0
	return retryUntilSuccess(ctx, recoveryTimeout, func(ctx context.Context) error {
		members := c.listMembers()
		attemptCount++
		connection, err := c.DialNode(members[attemptCount%len(members)])
		if err != nil {
			return err
		}
		defer connection.Close()
		err = call(ctx, rootdiffv1.NewAdminClient(connection))
		if err != nil {
			wait.Sleep(ctx, 5*pollInterval)
		}
		return err
	})
}

// awaitHealth returns the status once every replica is current and none is moving.
func (c *faultyCluster) awaitHealth(ctx context.Context) (status *rootdiffv1.StatusResponse, err error) {
	err = c.callAdmin(ctx, func(ctx context.Context, admin rootdiffv1.AdminClient) (err error) {
		status, err = admin.Status(ctx, &rootdiffv1.StatusRequest{AllShards: true})
		if err != nil {
			return err
		}
		if !status.IsHealthy || status.MovingShardCount > 0 {
			shards := slices.DeleteFunc(status.Shards, func(shard *rootdiffv1.GroupStatus) bool { return len(shard.Problems)+len(shard.LeavingNodeIds) == 0 })
			return fmt.Errorf("the cluster is not healthy: %v; metadata: %v; shards: %v", status.Problems, status.Metadata, shards)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.primarySite = status.Config.PrimarySite
		return nil
	})
	return status, err
}

// findIndex returns the index of the node with id, or -1.
func (c *faultyCluster) findIndex(status *rootdiffv1.StatusResponse, id uint32) int {
	for _, node := range status.Nodes {
		if node.Id == id {
			return slices.IndexFunc(c.ListNodes(), func(candidate Node) bool { return candidate.GRPCAddress == node.GrpcAddress })
		}
	}
	return -1
}

// awaitPath waits until each member answers an HTTP request for path.
func (c *faultyCluster) awaitPath(ctx context.Context, path string) error {
	for _, index := range c.listMembers() {
		if err := retryUntilSuccess(ctx, recoveryTimeout, func(ctx context.Context) error {
			if !c.IsRunning(index) { // OnExit has recorded the failure. The run goes on to find others.
				return errors.Join(errors.New("it keeps exiting"), c.Restart(index), ctx.Err())
			}
			_, err := c.FetchPath(ctx, index, path)
			return err
		}); err != nil {
			return fmt.Errorf("node%d: %w", index+1, err)
		}
	}
	return nil
}

// injectFaults injects one fault at a time, each kind once per shuffled round, until the run's end.
func (c *faultyCluster) injectFaults(ctx context.Context) error {
	status, err := c.awaitHealth(ctx)
	for err == nil {
		for _, index := range c.random.Perm(len(c.kinds)) {
			status, err = c.injectFault(ctx, c.kinds[index], status)
			if err != nil {
				return fmt.Errorf("%s %v: %w", c.kinds[index].name, c.details, err)
			}
			if !wait.Sleep(ctx, drawDuration(c.random, 200*time.Millisecond, time.Second)) || c.run.getTime() >= c.run.Duration {
				return ctx.Err()
			}
		}
	}
	return err
}

func (c *faultyCluster) injectFault(ctx context.Context, kind faultKind, status *rootdiffv1.StatusResponse) (*rootdiffv1.StatusResponse, error) {
	r := c.run
	r.logProgress("%s", kind.name)
	fault := Fault{Kind: kind.name, Start: r.getTime()}
	defer r.record(func(h *History) {
		fault.Detail, fault.RecoveredAt = formatList(c.details), r.getTime()
		h.Faults = append(h.Faults, fault)
	})
	// Writes stop just before the fault, during it, or not at all.
	choice := c.random.IntN(6)
	c.details, c.pausesWrites = nil, choice < 4
	r.isPaused.Store(choice == 0 && !kind.needsWrites)
	err := kind.inject(&injection{c, ctx, status})
	c.GetNetwork().Heal()
	if err == nil {
		err = c.awaitPath(ctx, "/livez")
	}
	fault.End = r.getTime()
	r.logProgress("%s ended: %s", kind.name, formatList(c.details))
	if err == nil && c.pausesWrites && len(r.shards) > 0 {
		r.isPaused.Store(true)
		err = r.awaitConvergence(ctx, kind.name, fault.End)
	}
	r.isPaused.Store(false)
	if err == nil {
		err = c.awaitPath(ctx, "/readyz")
	}
	if err != nil {
		return nil, err
	}
	if kind.needsSettling {
		wait.Sleep(ctx, fault.End+settleDuration-r.getTime())
	}
	return c.awaitHealth(ctx)
}
