// Package transfer imports record files into a cluster, exports them from it, and sends the steps of prefix deletions
// and undos. All of them stream in bounded memory and can resume after an interruption.
package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"math"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

const (
	// stateSuffix names the file that records the progress of a transfer, next to the record file.
	stateSuffix  = ".resume"
	stateVersion = 1
	saveInterval = time.Second
)

// newLimiter returns a limiter whose burst is 50 ms of recordsPerSecond. 0 means no limit.
func newLimiter(recordsPerSecond uint) *rate.Limiter {
	if recordsPerSecond == 0 {
		return rate.NewLimiter(rate.Inf, math.MaxInt)
	}
	return rate.NewLimiter(rate.Limit(recordsPerSecond), int(max(recordsPerSecond/20, 1)))
}

// markPartialFailure turns a transient failure of a bulk write, or the end of the caller's ctx, into outcome_unknown if
// hasWritten, since the transient codes promise that nothing was applied.
func markPartialFailure(ctx context.Context, err error, hasWritten bool) error {
	isInterrupted := ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) && !errors.Is(err, ErrRecovered)
	if hasWritten && (isInterrupted || errors.Is(err, apierror.Unavailable) || errors.Is(err, apierror.Overloaded) || errors.Is(err, apierror.DiskFull)) {
		return apierror.New(apierror.OutcomeUnknown, "the command may be partly applied: %v", err)
	}
	return err
}

// state is the content of a state file. Job identifies the transfer that Progress belongs to.
type state[Job comparable, Progress any] struct {
	Version  int      `json:"version"`
	Job      Job      `json:"job"`
	Progress Progress `json:"progress"`
}

// readState decodes the state file at path into target, which is or embeds a state. It returns false if there is no file.
func readState(path string, target interface{ getVersion() int }) (isFound bool, _ error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := json.Unmarshal(data, target); err != nil || target.getVersion() != stateVersion {
		return false, apierror.New(apierror.InvalidArgument, "%s is not a state file of version %d; delete it to start over", path, stateVersion)
	}
	return true, nil
}

func (s *state[Job, Progress]) getVersion() int { return s.Version }

// checkJob refuses the content of path unless it describes expected.
func (s *state[Job, Progress]) checkJob(path string, expected Job) error {
	if s.Job != expected {
		return apierror.New(apierror.InvalidArgument, "%s belongs to another transfer: expected %+v, actual %+v; delete it to start over", path, expected, s.Job)
	}
	return nil
}

// load replaces s with the content of path, if that exists and describes the same job.
func (s *state[Job, Progress]) load(path string) (isFound bool, err error) {
	var saved state[Job, Progress]
	isFound, err = readState(path, &saved)
	if !isFound {
		return false, err
	}
	if err := saved.checkJob(path, s.Job); err != nil {
		return false, err
	}
	*s = saved
	return true, nil
}
