//go:build simulation

package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
)

// checkRun describes runs of the workload, faults and validators of package check.
type checkRun struct {
	Options
	cluster  Config
	duration time.Duration
	faults   []string
}

func (r checkRun) runCheck(t *testing.T, assertReport func(*testing.T, *check.Report)) {
	var recording *check.Recording
	// The search for a linearization has a timeout, which needs real time.
	r.AfterRun = func(t *testing.T) {
		report, err := recording.Validate()
		require.NoError(t, err)
		var text strings.Builder
		require.NoError(t, report.WriteText(&text))
		t.Log("\n" + text.String())
		assertReport(t, report)
	}
	RunTest(t, r.Options, func(t *testing.T) {
		r.cluster.Retention = 8 * time.Second
		options := StartCluster(t, r.cluster).GetCheckOptions()
		options.Duration, options.Faults, options.WriteRate = r.duration, r.faults, 100*options.ShardCount
		options.LargeValueBytes = 4 << 10
		var err error
		recording, err = check.Record(t.Context(), options)
		require.NoError(t, err)
	})
}

func requirePassed(t *testing.T, report *check.Report) { require.True(t, report.Passed) }

func TestPromisesHold(t *testing.T) {
	checkRun{duration: 30 * time.Second}.runCheck(t, requirePassed)
}
