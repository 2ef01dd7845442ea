package tree

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildTree(t *testing.T, edits []Edit) *Tree {
	slices.SortFunc(edits, compareEdits)
	result := New()
	require.NoError(t, result.Apply(edits))
	return result
}

// The documented vectors are the output of the Python reference implementation on the same page.
// The format is permanent: a failure here means that the code is wrong.
func TestDocumentedVectors(t *testing.T) {
	actual := map[string]string{
		"Value hash of the empty value":  HashValue(nil).String(),
		"Value hash of `value/0`":        HashValue([]byte("value/0")).String(),
		"Priority of `key/0` at level 0": fmt.Sprintf("%08x", computePriority(0, []byte("key/0"))),
		"Priority of `key/0` at level 1": fmt.Sprintf("%08x", computePriority(1, []byte("key/0"))),
	}
	for _, count := range []int{0, 1, 100, 10000} {
		var edits []Edit
		for number := range count {
			value := Value{Hash: HashValue(fmt.Appendf(nil, "value/%d", number))}
			edits = append(edits, Edit{Key: fmt.Appendf(nil, "key/%d", number), Value: value})
		}
		sample := buildTree(t, edits)
		actual[fmt.Sprintf("Root of `sample(%d)`", count)] = sample.Root().String()
		if count == 1 {
			proof, err := sample.Prove(nil)
			require.NoError(t, err)
			actual["Proof of any key in `sample(1)`"] = fmt.Sprintf("%x", proof)
		}
	}
	var ascending []Edit
	for nonce := 0; len(ascending) < 200; nonce++ {
		if key := fmt.Appendf(nil, "%03d/%d", len(ascending), nonce); int(computePriority(0, key)>>24) == len(ascending) {
			ascending, nonce = append(ascending, Edit{Key: key, Value: Value{Hash: HashValue(nil)}}), -1
		}
	}
	actual["Root of `ascending`"] = buildTree(t, ascending).Root().String()

	document, err := os.ReadFile("../docs/tree-format.md")
	require.NoError(t, err)
	expected := map[string]string{}
	for _, row := range regexp.MustCompile("(?m)^\\| (.+) \\| `([0-9a-f]+)` \\|$").FindAllStringSubmatch(string(document), -1) {
		expected[row[1]] = row[2]
	}
	require.Equal(t, expected, actual)
	require.Equal(t, expected["Root of `sample(0)`"], EmptyRoot().String())
}

func TestHashTextForm(t *testing.T) {
	expected := HashValue([]byte("value"))
	encoded, err := json.Marshal(expected)
	require.NoError(t, err)
	require.Equal(t, `"`+expected.String()+`"`, string(encoded))
	var actual Hash
	require.NoError(t, json.Unmarshal(encoded, &actual))
	require.Equal(t, expected, actual)

	require.ErrorContains(t, actual.UnmarshalText([]byte("abc")), "expected 64 hexadecimal digits, actual length 3")
	require.ErrorContains(t, actual.UnmarshalText([]byte(strings.Repeat("g", 64))), "invalid byte")
	require.Equal(t, expected, actual)
}
