package check

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/client"
)

// isUnavailability reports whether the message of an error shows that a read was late or shed, which is no wrong answer.
func isUnavailability(message string) bool {
	return strings.HasPrefix(message, string(client.ErrUnavailable)) || strings.HasPrefix(message, string(client.ErrOverloaded)) ||
		strings.Contains(message, context.DeadlineExceeded.Error())
}

func (h *History) isFaultFree(start, end time.Duration) bool {
	return h.measureFaultFreeTime(start, end) == end-start
}

// validateAvailability requires an answer to every proof read, scan and diff that no fault overlaps.
func validateAvailability(m *model, verdict *Verdict) {
	checkRead := func(subject any, call, returnedAt time.Duration, message string) {
		if m.isFaultFree(call, returnedAt) {
			verdict.CheckedCount++
			if isUnavailability(message) {
				verdict.addViolation("%s failed without a fault: %s", subject, message)
			}
		}
	}
	for _, read := range m.ProofReads {
		checkRead(fmt.Sprintf("the read of key %s at %s", read.Key, read.Call), read.Call, read.Return, read.Error)
	}
	for _, scan := range m.Scans {
		checkRead(scan, scan.Call, scan.Return, scan.Error)
	}
	for _, diff := range m.Diffs {
		if diff.IsFailed {
			checkRead(diff, diff.Call, diff.Return, diff.Error)
		} else {
			checkRead(diff, diff.Call, diff.Return, "")
		}
	}
	verdict.Summary = fmt.Sprintf("%d proof reads, scans and diffs without a fault", verdict.CheckedCount)
}
