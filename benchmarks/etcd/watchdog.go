package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// The watchdog enforces the memory limits from a process of its own. A goroutine of the load would
// wait behind thousands of others exactly when watchers catch up and memory grows by gigabytes a second.
const (
	watchdogSubcommand  = "watchdog"
	memoryCheckInterval = 100 * time.Millisecond
)

func (s *store) getWatchdogLogPath() string { return filepath.Join(s.directory, "watchdog.log") }

func (s *store) startWatchdog(executable string) (err error) {
	argv := []string{executable, watchdogSubcommand, fmt.Sprint(int64(s.config.MaxNodeMemory)), fmt.Sprint(int64(s.config.maxTotalMemory))}
	s.watchdog, err = localcluster.StartProcess(argv, nil, s.getWatchdogLogPath(), func(cause error) {
		s.reportFailure(fmt.Errorf("the memory watchdog exited: %w", cause))
	})
	return err
}

// readWatchdogError returns why the watchdog has killed the members, or nil.
func (s *store) readWatchdogError() error {
	if message := (localcluster.Node{LogPath: s.getWatchdogLogPath()}).ReadLogTail(); message != "" {
		return errors.New(message)
	}
	return nil
}

// runWatchdog is the watchdog process. arguments holds the limits in bytes for one member and for all
// processes. It kills its siblings once a limit is exceeded, and then its parent if that alone exceeds the total.
func runWatchdog(arguments []string) error {
	var memberLimitBytes, totalLimitBytes uint64
	if _, err := fmt.Sscan(strings.Join(arguments, " "), &memberLimitBytes, &totalLimitBytes); err != nil {
		return fmt.Errorf("watchdog arguments are %q, expected two sizes in bytes: %w", arguments, err)
	}
	parentID, hasReported := os.Getppid(), false
	for wait.Sleep(context.Background(), memoryCheckInterval) && os.Getppid() == parentID {
		siblingIDs, loadBytes := listSiblings(parentID), readAnonymousBytes(parentID)
		var largestBytes, memberBytes uint64
		for _, id := range siblingIDs {
			bytes := readAnonymousBytes(id)
			largestBytes, memberBytes = max(largestBytes, bytes), memberBytes+bytes
		}
		var reason string
		switch {
		case hasReported && loadBytes > totalLimitBytes:
			return syscall.Kill(parentID, syscall.SIGKILL)
		case largestBytes > memberLimitBytes:
			reason = fmt.Sprintf("--max-node-memory %d MiB exceeded: %d MiB in one member", memberLimitBytes>>20, largestBytes>>20)
		case memberBytes+loadBytes > totalLimitBytes:
			reason = fmt.Sprintf("--max-total-memory %d MiB exceeded: %d MiB in the members, %d MiB in the load", totalLimitBytes>>20, memberBytes>>20, loadBytes>>20)
		default:
			continue
		}
		if !hasReported {
			fmt.Println(reason)
			hasReported = true
		}
		for _, id := range siblingIDs {
			_ = syscall.Kill(id, syscall.SIGKILL) // It fails only if the process has exited.
		}
	}
	return nil
}

// listSiblings returns the IDs of the members and of the writer process.
func listSiblings(parentID int) (ids []int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", parentID)) // The pattern is valid.
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The thread may have exited.
		for field := range strings.FieldsSeq(string(content)) {
			if id, err := strconv.Atoi(field); err == nil && id != os.Getpid() {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// readAnonymousBytes leaves out mapped database pages, which the kernel can reclaim. It returns 0 for a process that has exited.
func readAnonymousBytes(processID int) uint64 {
	entry, err := procfs.NewProc(processID)
	if err != nil {
		return 0
	}
	status, _ := entry.NewStatus()
	return status.RssAnon
}
