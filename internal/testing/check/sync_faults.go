package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// syncFailureTimeout bounds the wait for a sync that fails, and then the wait for the exit of its node.
const syncFailureTimeout = 10 * time.Second

// newSyncFault returns a fault in which one sync fails on some nodes and drops its data. fault selects the files.
// Later syncs would succeed, so each of those nodes must exit.
func newSyncFault(fault DiskFault) func(*injection) error {
	return func(f *injection) (err error) {
		indexes := f.drawNodes(1 + f.random.IntN(len(f.listMembers())))
		f.everFailedSyncNodes = append(f.everFailedSyncNodes, indexes...)
		f.setExitingNodes(indexes)
		err = f.setDiskFault(indexes, fault, true)
		hasFailed := func(index int) bool { return f.GetDisk(index).GetFailedSync() != "" }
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
				f.addDetail("node%d failed to sync %s", index+1, f.GetDisk(index).GetFailedSync())
			}
		}
		f.setExitingNodes(nil)
		return errors.Join(err, f.setDiskFault(indexes, fault, false), f.restartNodes(indexes, f.random.IntN(2) == 0))
	}
}
