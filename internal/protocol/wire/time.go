package wire

import (
	"bytes"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
)

// ParseTime reads an RFC 3339 time, which it returns as at, or a duration ago such as "10m", which it returns as age with a zero at.
func ParseTime(text string) (at time.Time, age time.Duration, err error) {
	if at, isValid := ParseRFC3339([]byte(text)); isValid && at.Unix() > 0 {
		return at, 0, nil
	} else if isValid {
		return time.Unix(0, 0), 0, nil // The zero time would mean the present.
	}
	// time.ParseDuration accepts "0" without a unit, which may be meant as a Unix time.
	if age, err := time.ParseDuration(text); err == nil && age >= 0 && text != "0" {
		return at, age, nil
	}
	return at, 0, apierror.New(apierror.InvalidArgument,
		`time %.64q is invalid: expected RFC 3339 with a zone, such as "2027-01-10T14:02:00Z", or a duration ago, such as "10m" or "1h30m"`, text)
}

// ParseRFC3339 accepts exactly the date-time of RFC 3339, whereas package time also accepts a one-digit hour, a decimal comma and
// offsets such as +00:60, and refuses a lower-case "t" or "z". A leap second counts as the start of the next minute.
func ParseRFC3339(text []byte) (at time.Time, isValid bool) {
	const separatorIndex, secondIndex, fractionIndex, offsetBytes = 10, 17, 19, len("+00:00")
	if len(text) <= fractionIndex || text[secondIndex-1] != ':' || text[fractionIndex] == ',' {
		return at, false
	}
	zone := text[len(text)-1]
	if offset := text[len(text)-offsetBytes:]; zone != 'Z' && zone != 'z' && (string(offset[1:3]) > "23" || offset[4] > '5') {
		return at, false
	}
	var leap time.Duration
	if isLeapSecond := string(text[secondIndex:fractionIndex]) == "60"; isLeapSecond || text[separatorIndex] == 't' || zone == 'z' {
		text = bytes.Clone(text)
		if text[separatorIndex] == 't' {
			text[separatorIndex] = 'T'
		}
		if zone == 'z' {
			text[len(text)-1] = 'Z'
		}
		if isLeapSecond {
			text[secondIndex], text[secondIndex+1], leap = '5', '9', time.Second
		}
	}
	if at.UnmarshalText(text) != nil {
		return at, false
	}
	return at.Add(leap), true
}
