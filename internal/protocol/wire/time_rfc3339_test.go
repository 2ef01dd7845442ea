package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTimesFollowRFC3339(t *testing.T) {
	expected := time.Date(2027, 1, 10, 5, 0, 0, 0, time.UTC)
	for _, text := range []string{"2027-01-10T05:00:00Z", "2027-01-10t05:00:00z", "2027-01-10t06:30:00+01:30", "2027-01-10T05:00:00.000Z",
		"2027-01-09T05:01:00-23:59", "2027-01-10T04:59:60Z"} {
		at, _, err := ParseTime(text)
		assert.NoError(t, err, text)
		assert.True(t, expected.Equal(at), "%s is %s", text, at)
	}
	for _, text := range []string{"2027-01-10T5:00:00Z", "2027-01-10T5:00:00.5Z", "2027-01-10T05:00:00+00:60", "2027-01-10T05:00:00+24:00", "2027-01-10T05:00:00,5Z",
		"2027-01-10T05:00:61Z", "2027-01-10T05:00:00", "2027-02-30T05:00:00Z", "2027-01-10T05:00:00+0100", "2027-01-10x05:00:00z"} {
		_, _, err := ParseTime(text)
		assert.Error(t, err, text)
	}
}
