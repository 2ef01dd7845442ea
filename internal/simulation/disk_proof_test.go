//go:build simulation

package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// diskProofRun writes new keys, and plays an operator who confirms only current disks.
type diskProofRun struct {
	*Cluster
	store     *client.Client
	startedAt time.Time
	// nodeIDs is by index.
	nodeIDs          []uint32
	keyCount         int
	acknowledgedKeys []string
}

func startDiskProofRun(t *testing.T, config Config) *diskProofRun {
	cluster := StartCluster(t, config)
	r := &diskProofRun{Cluster: cluster, store: cluster.NewClient(), startedAt: time.Now()}
	status := cluster.WaitUntilHealthy()
	for _, node := range cluster.ListNodes() {
		for _, member := range status.Nodes {
			if member.GrpcAddress == node.GRPCAddress {
				r.nodeIDs = append(r.nodeIDs, member.Id)
			}
		}
	}
	return r
}

// callForEachKey runs call for all keys at once, and returns its errors by index.
func (r *diskProofRun) callForEachKey(keys []string, call func(ctx context.Context, key []byte) error) []error {
	ctx, cancel := context.WithTimeout(r.t.Context(), 6*time.Second)
	defer cancel()
	results := make([]error, len(keys))
	var calls sync.WaitGroup
	for index, key := range keys {
		calls.Go(func() { results[index] = call(ctx, []byte(key)) })
	}
	calls.Wait()
	return results
}

// writeKeys reports whether all of its writes were acknowledged.
func (r *diskProofRun) writeKeys() bool {
	keys := make([]string, 16)
	for index := range keys {
		r.keyCount++
		keys[index] = fmt.Sprint("key", r.keyCount)
	}
	results := r.callForEachKey(keys, func(ctx context.Context, key []byte) error {
		_, err := r.store.Put(ctx, key, key)
		return err
	})
	for index, err := range results {
		if err == nil {
			r.acknowledgedKeys = append(r.acknowledgedKeys, keys[index])
		}
	}
	return errors.Join(results...) == nil
}

// readKeys fails the test if an acknowledged key is missing, and reports whether all were available.
func (r *diskProofRun) readKeys() bool {
	results := r.callForEachKey(r.acknowledgedKeys, func(ctx context.Context, key []byte) error {
		_, err := r.store.Get(ctx, key)
		assert.NotErrorIs(r.t, err, client.ErrNotFound, "%s", key)
		return err
	})
	return errors.Join(results...) == nil
}

// startWithWrongClock starts a node whose wall clock is right, has jumped, or shows the same time as at its earlier starts.
func (r *diskProofRun) startWithWrongClock(index int) {
	offsets := []time.Duration{0, -time.Since(r.startedAt), -time.Since(r.startedAt), 48*time.Hour - rand.N(96*time.Hour)}
	require.NoError(r.t, errors.Join(r.SetClockOffset(index, offsets[rand.IntN(len(offsets))]), r.Restart(index)))
}

// requireWaitForOperator requires that the readiness and the log of a node name the command that it needs.
func (r *diskProofRun) requireWaitForOperator(index int) {
	time.Sleep(4 * time.Second)
	command := fmt.Sprintf("rootdiff node confirm-disk %d", r.nodeIDs[index])
	_, err := r.FetchPath(r.t.Context(), index, "/readyz")
	require.ErrorContains(r.t, err, command)
	log, err := r.ReadLog(index)
	require.NoError(r.t, err)
	require.Contains(r.t, string(log), command)
}

func (r *diskProofRun) confirmDisk(index int) error {
	connection, err := r.DialNode(index)
	require.NoError(r.t, err)
	defer connection.Close()
	if _, err := rootdiffv1.NewAdminClient(connection).ConfirmDisk(r.t.Context(), &rootdiffv1.ConfirmDiskRequest{NodeId: r.nodeIDs[index]}); err != nil {
		return apierror.Convert(err)
	}
	return nil
}

// restartWithoutMarker starts a stopped node once or twice, after a reboot or in a container.
func (r *diskProofRun) restartWithoutMarker(index int) (isInContainer bool) {
	isInContainer = rand.IntN(2) == 0
	if isInContainer {
		require.NoError(r.t, r.SwapMarkerDirectory(index))
	} else {
		require.NoError(r.t, r.RebootHost(index))
	}
	for range 1 + rand.IntN(2) {
		r.startWithWrongClock(index)
		time.Sleep(rand.N(2 * time.Second))
	}
	return isInContainer
}

// Each round commits on two nodes, one of which has run without its marker. That one then returns from an earlier or empty
// disk, with whatever marker is left, beside only the node that lacks the writes.
func TestRestoredDiskLosesNoAcknowledgedWrite(t *testing.T) {
	RunTest(t, Options{SeedCount: 3}, func(t *testing.T) {
		r := startDiskProofRun(t, Config{NodeCount: 3})
		for range 5 {
			order := rand.Perm(3)
			target, lagging, holder, isBesideDeadNode := order[0], order[1], order[2], rand.IntN(2) == 0
			if isBesideDeadNode {
				r.Kill(lagging)
			}
			r.Kill(target)
			require.NoError(t, r.GetDisk(target).SaveCopy())
			isInContainer := r.restartWithoutMarker(target)
			if !isBesideDeadNode {
				r.WaitUntilHealthy()
				r.Kill(lagging)
			} else if r.requireWaitForOperator(target); isInContainer {
				require.ErrorIs(t, r.confirmDisk(target), apierror.ConditionFailed)
			} else {
				require.NoError(t, r.confirmDisk(target))
			}
			require.Equal(t, !isBesideDeadNode || !isInContainer, r.writeKeys())

			r.Kill(holder)
			r.Kill(target)
			require.NoError(t, r.GetDisk(target).RestoreCopy())
			if rand.IntN(5) == 0 {
				require.NoError(t, r.GetDisk(target).Erase())
			}
			if isInContainer {
				require.NoError(t, r.SwapMarkerDirectory(target))
			}
			r.startWithWrongClock(target)
			r.startWithWrongClock(lagging)
			r.readKeys()
			r.startWithWrongClock(holder)
			time.Sleep(2 * time.Second) // Only this node may know that the disk is old.
			r.WaitUntilHealthy()
			require.True(t, r.readKeys())
		}
	})
}

func TestSoleReplicaServesOnlyAConfirmedDisk(t *testing.T) {
	RunTest(t, Options{SeedCount: 2}, func(t *testing.T) {
		r := startDiskProofRun(t, Config{NodeCount: 1 + int(GetSeed()%3), ReplicaCount: 1})
		for range 4 {
			target := rand.IntN(len(r.nodeIDs))
			require.True(t, r.writeKeys())
			r.startWithWrongClock(target)
			r.WaitUntilHealthy()
			_, err := r.CutPower(t.Context(), []int{target})
			require.NoError(t, err)
			r.startWithWrongClock(target)
			r.requireWaitForOperator(target)
			if r.Kill(target); r.restartWithoutMarker(target) {
				r.requireWaitForOperator(target)
				require.ErrorIs(t, r.confirmDisk(target), apierror.ConditionFailed)
				r.Kill(target)
				require.NoError(t, errors.Join(r.RebootHost(target), r.Restart(target)))
			}
			r.requireWaitForOperator(target)
			require.NoError(t, r.confirmDisk(target))
			r.WaitUntilHealthy()
			require.True(t, r.readKeys())
		}

		require.NoError(t, errors.Join(r.Terminate(0), r.GetDisk(0).SaveCopy(), r.Restart(0)))
		r.WaitUntilHealthy()
		require.True(t, r.writeKeys())
		r.Kill(0)
		require.NoError(t, r.GetDisk(0).RestoreCopy())
		r.restartWithoutMarker(0)
		time.Sleep(time.Minute)
		require.False(t, r.readKeys())
		r.requireWaitForOperator(0)
	})
}
