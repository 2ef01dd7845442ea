package wire

import (
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// ParseTime reads an RFC 3339 time, which it returns as at, or a duration ago such as "10m", which it returns as age with a zero at.
func ParseTime(text string) (at time.Time, age time.Duration, err error) {
	if at, err := time.Parse(time.RFC3339, text); err == nil && at.Unix() > 0 {
		return at, 0, nil
	} else if err == nil {
		return time.Unix(0, 0), 0, nil // The zero time would mean the present.
	}
	// time.ParseDuration accepts "0" without a unit, which may be meant as a Unix time.
	if age, err := time.ParseDuration(text); err == nil && age >= 0 && text != "0" {
		return at, age, nil
	}
	return at, 0, apierror.New(apierror.InvalidArgument,
		`time %.64q is invalid: expected RFC 3339 with a zone, such as "2027-01-10T14:02:00Z", or a duration ago, such as "10m" or "1h30m"`, text)
}
