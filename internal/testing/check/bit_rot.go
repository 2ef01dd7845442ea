package check

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// scrubEnvironment keeps the scrub running through every fault, so that a false finding fails the run too.
const scrubEnvironment = "ROOTDIFF_SCRUB_PERIOD=6s"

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
		paths, _ := filepath.Glob(filepath.Join(f.Nodes()[index].DataDirectory, "shards", "????", "*.*")) // The pattern is valid.
		paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Ext(path) == ".tmp" })
		for _, pathIndex := range f.random.Perm(len(paths))[:min(len(paths), 2*damagedFileCount)] {
			// A merge may delete the file at any time.
			if flipErr := f.flipBit(paths[pathIndex]); !errors.Is(flipErr, fs.ErrNotExist) {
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
		metrics, err := f.Nodes()[index].Fetch(ctx, "/metrics")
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

// writeByteInPlace changes a file that a node may have open, and never creates one.
func writeByteInPlace(path string, offset int, value byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte{value}, int64(offset))
	return errors.Join(err, file.Close())
}
