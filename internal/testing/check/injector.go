package check

import (
	"context"
	"errors"
	"time"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// Injector injects the faults of Run beside a workload of the caller.
type Injector struct{ cluster *faultyCluster }

// NewInjector uses the fields Cluster, NodeCount, ReplicaCount, Seed and Progress of options. It sets the cluster's exit handler.
func NewInjector(options Options) *Injector {
	r := newRun(options)
	r.cluster = newFaultyCluster(r, options.Cluster, nil)
	return &Injector{r.cluster}
}

// InjectFaults injects the named kinds, or all, one at a time. It starts at least one and none after duration, and returns once the
// cluster has recovered from the last. Calls must not overlap.
func (i *Injector) InjectFaults(ctx context.Context, duration time.Duration, kinds ...string) (err error) {
	r := i.cluster.run
	r.Duration, r.Faults = r.getTime()+duration, kinds
	if i.cluster.kinds, err = selectFaults(ctx, &r.Options); err != nil {
		return err
	}
	return errors.Join(i.cluster.injectFaults(ctx), i.cluster.inspectLogs(), i.TakeFailures())
}

// TakeFailures returns the violations of the promise cluster_recovers since the last call, such as a node's exit.
func (i *Injector) TakeFailures() (err error) {
	i.cluster.run.record(func(h *History) {
		for _, failure := range h.Failures {
			err = errors.Join(err, errors.New(failure))
		}
		h.Failures = nil
	})
	return err
}

// CallAdmin repeats call against the members, bypassing network faults, until it succeeds or a minute has passed.
func (i *Injector) CallAdmin(ctx context.Context, call func(context.Context, rootdiffv1.AdminClient) error) error {
	return i.cluster.callAdmin(ctx, call)
}

// WaitUntilHealthy returns the status once every member is ready, every replica is current and none is moving.
func (i *Injector) WaitUntilHealthy(ctx context.Context) (*rootdiffv1.StatusResponse, error) {
	if err := i.cluster.awaitPath(ctx, "/readyz"); err != nil {
		return nil, err
	}
	return i.cluster.awaitHealth(ctx)
}
