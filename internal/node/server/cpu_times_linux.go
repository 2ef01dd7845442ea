package server

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
)

func readCPUTimes() (times admission.CPUTimes, err error) {
	var processors unix.CPUSet
	var usage unix.Rusage
	if err := unix.SchedGetaffinity(0, &processors); err != nil {
		return times, err
	}
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		return times, err
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return times, err
	}
	stat, err := filesystem.Stat()
	if err != nil {
		return times, err
	}
	for index, processor := range stat.CPU {
		if processors.IsSet(int(index)) {
			times.Idle += time.Duration(processor.Idle * float64(time.Second))
		}
	}
	times.Process = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return times, nil
}
