package check

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"strconv"
	"time"
)

var scrubAgePattern = regexp.MustCompile(`(?m)^rootdiff_scrub_age_seconds (\S+)$`)

// injectBitRot flips bits in the history of running nodes, on all but one of a shard's replicas at most. It returns
// once their scrubs have read everything, so the health check that follows covers the repairs.
func (f *injection) injectBitRot() (err error) {
	indexes := []int{f.drawDiskTarget()}
	for _, index := range f.drawNodes(f.run.ReplicaCount - 1) {
		if index != indexes[0] && len(indexes) < f.run.ReplicaCount-1 {
			indexes = append(indexes, index)
		}
	}
	f.everDamagedNodes = append(f.everDamagedNodes, indexes...)
	for _, index := range indexes {
		paths, listErr := f.listFiles(index, func(path string) bool {
			isHistory, _ := filepath.Match("shards/????/*.*", path) // The pattern is valid.
			return isHistory && filepath.Ext(path) != ".tmp"
		})
		err = errors.Join(err, listErr)
		for _, pathIndex := range f.random.Perm(len(paths))[:min(len(paths), 2*damagedFileCount)] {
			// A merge may delete the file at any time.
			if flipErr := f.flipBit(index, paths[pathIndex]); !errors.Is(flipErr, fs.ErrNotExist) {
				err = errors.Join(err, flipErr)
			}
		}
	}
	damagedAt := time.Now()
	f.holdFault()
	for _, index := range indexes {
		err = errors.Join(err, f.waitForScrub(index, damagedAt))
	}
	return err
}

// waitForScrub waits until the node has completed a pass that started after since.
func (f *injection) waitForScrub(index int, since time.Time) error {
	return retryUntilSuccess(f.ctx, recoveryTimeout, func(ctx context.Context) error {
		elapsed := time.Since(since)
		metrics, err := f.FetchPath(ctx, index, "/metrics")
		match := scrubAgePattern.FindSubmatch(metrics)
		if match == nil {
			return errors.Join(fmt.Errorf("node%d reports no scrub", index+1), err)
		}
		ageSeconds, err := strconv.ParseFloat(string(match[1]), 64)
		if err == nil && ageSeconds > elapsed.Seconds() {
			return fmt.Errorf("the last complete scrub of node%d started %.1f s ago", index+1, ageSeconds)
		}
		return err
	})
}
