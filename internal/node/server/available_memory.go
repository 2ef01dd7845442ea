package server

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// assumedCgroupBytes replaces a cgroup limit that is unreadable. Too low a value costs CPU, and too high a value
// gets the node killed. Exiting instead would break every container that does not mount the cgroup filesystem.
const assumedCgroupBytes = 4 << 30

// GetAvailableMemory returns the machine's memory, or the limit of this process's cgroup if that is less.
func GetAvailableMemory(logger *slog.Logger) (byteCount int64, err error) {
	machineBytes, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("read the machine's memory size: %w", err)
	}
	return int64(applyCgroupLimit(machineBytes, memlimit.FromCgroup, logger)), nil
}

func applyCgroupLimit(machineBytes uint64, readLimit memlimit.Provider, logger *slog.Logger) uint64 {
	limitBytes, err := readLimit()
	if errors.Is(err, memlimit.ErrNoLimit) || errors.Is(err, memlimit.ErrNoCgroup) || errors.Is(err, memlimit.ErrCgroupsNotSupported) {
		return machineBytes
	} else if err != nil {
		limitBytes = assumedCgroupBytes
		logger.Warn("cannot read the cgroup's memory limit; --memory-limit overrides the assumed one", "assumed_bytes", limitBytes, "error", err)
	}
	return min(machineBytes, limitBytes)
}
