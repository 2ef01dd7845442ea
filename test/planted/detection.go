package planted

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
)

// GetSchedule returns the duration and the faults of a run that exposes the bug.
func (b Bug) GetSchedule() (duration time.Duration, faults []string) {
	if len(b.Faults) == 0 {
		return check.MinDuration, []string{"kill"}
	}
	return 35 * time.Second, b.Faults
}

// VerifyDetection returns an error unless report has failed with each violation that the bug must cause.
func (b Bug) VerifyDetection(report *check.Report) (err error) {
	if report.Passed {
		return errors.New("the run passed")
	}
	for index, promise := range b.Promises {
		verdict := report.Verdicts[slices.IndexFunc(report.Verdicts, func(verdict check.Verdict) bool { return verdict.Promise == promise })]
		if verdict.Status != check.StatusViolated {
			err = errors.Join(err, fmt.Errorf("%s: expected %s, actual %s", promise, check.StatusViolated, verdict.Status))
		}
		if index < len(b.ViolationPatterns) && !regexp.MustCompile(b.ViolationPatterns[index]).MatchString(strings.Join(verdict.Violations, "\n")) {
			err = errors.Join(err, fmt.Errorf("%s: no violation matches %q", promise, b.ViolationPatterns[index]))
		}
	}
	return err
}
