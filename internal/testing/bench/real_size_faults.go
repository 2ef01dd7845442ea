package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	// MissingHistoryCounter is the entry of Store.ReadCounters with the number of replicas that still lack history.
	MissingHistoryCounter = "replicas_missing_history"
	repairPollInterval    = 500 * time.Millisecond
)

// outage kills nodes, and starts them again after downtime. With --operator, the operator does both.
type outage struct {
	step string
	// isTotal kills every node instead of one, and isWipe deletes the data of that one.
	isTotal, isWipe bool
	// downtime is that of a run with the default duration, or with an operator.
	downtime time.Duration
}

// runOutage calls whileDown, which may outlast the downtime, once the nodes are down. It returns when they were started.
func (s *realSizeRun) runOutage(ctx context.Context, fault outage, whileDown func() error) (startTime time.Time, err error) {
	var restarter errgroup.Group
	if cluster := s.store.GetCluster(); cluster == nil {
		killTime, err := s.waitForOperator(ctx, fault.step)
		if err != nil {
			return startTime, err
		}
		startTime = killTime.Add(fault.downtime)
		restarter.Go(func() error { return wait.SleepOrError(ctx, time.Until(startTime)) })
	} else {
		nodes := s.listNodes()
		if fault.step == zoneLossStepName {
			nodes = slices.DeleteFunc(nodes, func(node int) bool { return (node+1)%s.options.ZoneCount != 0 })
		} else if !fault.isTotal {
			nodes = nodes[len(nodes)-1:]
		}
		s.killNodes(nodes)
		if fault.isWipe {
			if err := os.RemoveAll(cluster.ListDataDirectories()[nodes[0]]); err != nil {
				return startTime, err
			}
		}
		startTime = time.Now().Add(time.Duration(float64(fault.downtime) * min(1, s.options.Duration.Seconds()/defaultDuration.Seconds())))
		restarter.Go(func() error {
			if err := wait.SleepOrError(ctx, time.Until(startTime)); err != nil {
				return err
			}
			return s.restartNodes(nodes)
		})
	}
	return startTime, errors.Join(whileDown(), restarter.Wait())
}

// pollUntil waits until isDone, which the first worker calls, returns true. It treats an error as false.
func (s *realSizeRun) pollUntil(ctx context.Context, goal string, isDone func(context.Context) (bool, error)) error {
	if s.options.WorkerIndex == 0 {
		s.setStage("waiting for %s", goal)
		ctx, cancel := context.WithTimeout(ctx, s.options.ConvergenceTimeout)
		defer cancel()
		for {
			done, lastErr := isDone(ctx)
			if done && lastErr == nil {
				break
			}
			if err := wait.SleepOrError(ctx, repairPollInterval); err != nil {
				return fmt.Errorf("waiting for %s: %w", goal, errors.Join(err, lastErr))
			}
		}
	}
	return s.waitForWorkers(ctx)
}

// waitForReplicas waits until every shard has all of its replicas current, or if !isComplete until one has not.
func (s *realSizeRun) waitForReplicas(ctx context.Context, isComplete bool) error {
	administrator, ok := s.store.(Administrator)
	if !ok {
		return fmt.Errorf("%s does not report the state of its replicas", s.info.Name)
	}
	return s.pollUntil(ctx, "the status of the replicas", func(ctx context.Context) (bool, error) {
		count, err := administrator.CountIncompleteShards(ctx)
		return (count == 0) == isComplete, err
	})
}

// measureStorm kills a node, and at once connects all of peak's consumers from roots up to an hour old.
func (s *realSizeRun) measureStorm(ctx context.Context, name string) error {
	// The hour ends now, however many writes the earlier steps have made.
	writeCount := s.countAcknowledgedWrites()
	s.addConsumersAt(func(index int) shardRoots {
		return findRootsBefore(s.rootHistory, writeCount-s.hourWriteCount*uint64(rootCount-index%rootCount)/rootCount)
	})
	return s.ignoreDisconnects(func() error {
		if _, err := s.runOutage(ctx, outage{step: name, downtime: 30 * time.Second}, func() error {
			return s.timeCatchUp(ctx, phaseSpec{Name: name, HasFault: true}, s.peakConsumers, false)
		}); err != nil {
			return err
		}
		return errors.Join(s.waitForReplicas(ctx, true), s.synchronizeConsumers(ctx, s.peakConsumers))
	})
}

// measureNodeLoss kills a node, or in the step zone-loss all nodes of a zone.
func (s *realSizeRun) measureNodeLoss(ctx context.Context, name string) error {
	if err := s.startPeakTraffic(ctx); err != nil {
		return err
	}
	return s.runFaultPhase(ctx, name, func() error {
		startTime, err := s.runOutage(ctx, outage{step: name, downtime: 10 * time.Second}, func() error { return nil })
		if err != nil {
			return err
		}
		defer s.recordSeconds(formatDetailName(name, "replicas_seconds"), startTime)
		// runFaultPhase times the doorbells only once the replicas are current.
		restartTime := time.Now()
		if err := s.waitForConsumers(ctx, s.listHealthyConsumers(), s.recorder.getLastGenerations(), findLaggingDoorbell); err != nil {
			return err
		}
		s.recordSeconds(formatDetailName(name, "restart_latest_root_seconds"), restartTime)
		return s.waitForReplicas(ctx, true)
	})
}

// measureRestart kills every node. From their start, it times a new subscriber's doorbells for every
// acknowledged write, and the first acknowledgement on every shard.
func (s *realSizeRun) measureRestart(ctx context.Context, name string) error {
	if err := s.startPeakTraffic(ctx); err != nil {
		return err
	}
	subscribers := []*consumer{s.addConsumer(consumerSpec{class: classDoorbell, watches: true})}
	subscribers[0].stopMeasuring()
	defer disconnectConsumers(subscribers)
	return s.runFaultPhase(ctx, name, func() error {
		startTime, err := s.runOutage(ctx, outage{step: name, isTotal: true, downtime: 2 * time.Second}, func() error { return nil })
		if err != nil {
			return err
		}
		generations := s.recorder.getLastGenerations()
		firstWriteTimes := s.recorder.watchFirstWrites()
		if err := connectConsumers(ctx, subscribers); err != nil {
			return err
		}
		if err := s.waitForConsumers(ctx, subscribers, generations, findLaggingDoorbell); err != nil {
			return err
		}
		s.recordSeconds(formatDetailName(name, "roots_seconds"), startTime)
		for deadline := time.Now().Add(s.options.ConvergenceTimeout); ; {
			if lastTime, isComplete := firstWriteTimes(s.ownedShards); isComplete {
				s.measurement.Details[formatDetailName(name, "writes_seconds")] = lastTime.Sub(startTime).Seconds()
				return s.waitForReplicas(ctx, true)
			}
			if !wait.Sleep(ctx, collectInterval) || time.Now().After(deadline) {
				return errors.New("a shard has acknowledged no write since the restart")
			}
		}
	})
}

func (s *realSizeRun) measureWipe(ctx context.Context, name string) error {
	if err := s.startPeakTraffic(ctx); err != nil {
		return err
	}
	s.rate = s.options.Rate
	return s.runFaultPhase(ctx, name, func() error {
		// The status lags, so it must have shown the loss before it can show the repair.
		startTime, err := s.runOutage(ctx, outage{step: name, isWipe: true, downtime: 10 * time.Second}, func() error { return s.waitForReplicas(ctx, false) })
		if err != nil {
			return err
		}
		if err := s.waitForReplicas(ctx, true); err != nil {
			return err
		}
		s.recordSeconds(formatDetailName(name, "voters_seconds"), startTime)
		defer s.recordSeconds(formatDetailName(name, "history_seconds"), startTime)
		return s.pollUntil(ctx, "the history", func(ctx context.Context) (bool, error) {
			counters, err := s.store.ReadCounters(ctx)
			return counters[MissingHistoryCounter] == 0, err
		})
	})
}
