package wire

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/keyspace"
)

const (
	maxLabelBytes  = 80
	labelHashBytes = 12
)

// DescribeInstance returns instance followed by the filter, so that each filter has its own entry in the list of consumers.
func DescribeInstance(instance string, prefixes [][]byte) string {
	prefixes = keyspace.NormalizePrefixes(prefixes)
	if len(prefixes) == 0 {
		return strings.Clone(instance)
	}
	return strings.TrimSpace(instance + " " + AbbreviateLabel(fmt.Sprintf("%q", prefixes)))
}

// AbbreviateLabel returns text if it is short, and otherwise its start and a hash of all of it, so
// that different texts keep different labels.
func AbbreviateLabel(text string) string {
	if len(text) <= maxLabelBytes {
		return text
	}
	hash := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%s...%x", strings.ToValidUTF8(text[:maxLabelBytes-len("...")-2*labelHashBytes], ""), hash[:labelHashBytes])
}
