package rpc

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCensusNeedsMoreThanHalfOfTheAddresses(t *testing.T) {
	// An answer is ADDRESS:CLUSTER:LISTED, and every address is one letter.
	for _, test := range []struct{ addresses, answers, expected string }{
		{"a", "a:X:", "X"},
		{"ab", "a:X:a", ""},
		{"ab", "a:X:ab", "X"},
		{"abc", "a:X: b:X:", "X"},
		{"abc", "a:X:axyz", ""},
		{"abc", "a:X:a b:: c::", ""},
		{"abc", "a:X:abc b:: c::", "X"},
		{"abc", "a:X:ab b:Y:b", ""},
		{"abc", "a:X:abc b:Y: c:Y:", "Y"},
		{"abcd", "a:X:ab c:Y:cd", ""},
	} {
		census := ClusterCensus{Addresses: strings.Split(test.addresses, "")}
		for answer := range strings.FieldsSeq(test.answers) {
			fields := strings.Split(answer, ":")
			census.AddAnswer(fields[0], []byte(fields[1]), strings.Split(fields[2], ""))
		}
		require.Equal(t, test.expected, string(census.SelectCluster()), "%+v", test)
	}
}
