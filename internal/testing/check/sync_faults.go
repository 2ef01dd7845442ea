package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const (
	// undoEnvironment makes a power loss undo the unsynced creations, renames and removals of a node with fault hooks.
	undoEnvironment = "FAULT_HOOKS_UNDO_ENTRIES=1"
	// syncFailureTimeout bounds the wait for a sync that fails, and then the wait for the exit of its node.
	syncFailureTimeout = 10 * time.Second
)

// newSyncFault returns a fault in which one sync fails on some nodes and drops its data. hookValue selects the files.
// Later syncs would succeed, so each of those nodes must exit.
func newSyncFault(hookValue string) func(*injection) error {
	return func(f *injection) (err error) {
		indexes := f.drawNodes(1 + f.random.IntN(len(f.listMembers())))
		f.everFailedSyncNodes = append(f.everFailedSyncNodes, indexes...)
		f.setExitingNodes(indexes)
		for _, index := range indexes {
			err = errors.Join(err, f.setHookValue(index, ".files", hookValue))
		}
		getFailurePath := func(index int) string { return f.Nodes()[index].DataDirectory + ".sync-failed" }
		hasFailed := func(index int) bool {
			_, err := os.Stat(getFailurePath(index))
			return err == nil
		}
		// A node that flushes rarely, or whose shards have lost their quorum, may not sync at all.
		_ = retryUntilSuccess(f.ctx, syncFailureTimeout, func(context.Context) error {
			if !slices.ContainsFunc(indexes, hasFailed) {
				return errors.New("no sync has failed")
			}
			return nil
		})
		f.sleepBetween(0, time.Second)
		exitErr := retryUntilSuccess(f.ctx, syncFailureTimeout, func(context.Context) error {
			for _, index := range indexes {
				if hasFailed(index) && f.IsRunning(index) {
					return fmt.Errorf("node%d still runs %s after a failed sync", index+1, syncFailureTimeout)
				}
			}
			return nil
		})
		if exitErr != nil && f.ctx.Err() == nil {
			f.run.recordFailure("%v", exitErr)
		}
		for _, index := range indexes {
			f.Kill(index)
			if hasFailed(index) {
				name, _ := os.ReadFile(getFailurePath(index))
				f.addDetail("node%d failed to sync %s", index+1, name)
			}
			err = errors.Join(err, os.RemoveAll(getFailurePath(index)), os.Remove(f.Nodes()[index].DataDirectory+".files"))
		}
		f.setExitingNodes(nil)
		return errors.Join(err, f.restartNodes(indexes, f.random.IntN(2) == 0))
	}
}
