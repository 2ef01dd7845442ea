package server

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/assert"
)

func TestApplyCgroupLimit(t *testing.T) {
	errUnreadable := fmt.Errorf("failed to read memory.max: %w", os.ErrPermission)
	for name, testCase := range map[string]struct {
		machineGiB, limitGiB uint64
		err                  error
		expectedGiB          uint64
		expectsWarning       bool
	}{
		"limit":                     {128, 16, nil, 16, false},
		"limit above the machine":   {128, 256, nil, 128, false},
		"no limit":                  {128, 0, memlimit.ErrNoLimit, 128, false},
		"no cgroup":                 {128, 0, memlimit.ErrNoCgroup, 128, false},
		"not Linux":                 {128, 0, memlimit.ErrCgroupsNotSupported, 128, false},
		"unreadable":                {128, 0, errUnreadable, 4, true},
		"unreadable, small machine": {2, 0, errUnreadable, 2, true},
	} {
		var log strings.Builder
		readLimit := func() (uint64, error) { return testCase.limitGiB << 30, testCase.err }
		actualBytes := applyCgroupLimit(testCase.machineGiB<<30, readLimit, slog.New(slog.NewTextHandler(&log, nil)))
		assert.Equal(t, testCase.expectedGiB<<30, actualBytes, name)
		assert.Equal(t, testCase.expectsWarning, strings.Contains(log.String(), "memory.max"), name)
	}
}
