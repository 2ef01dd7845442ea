package check

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func computeContentsRoot(contents map[string]Hash) Hash {
	var entries []treeEntry
	for _, key := range slices.Sorted(maps.Keys(contents)) {
		entries = append(entries, newTreeEntry(0, key, contents[key]))
	}
	return computeRoot(entries)
}

// TestRootsMatchDocumentedVectors uses the table in docs/tree-format.md.
func TestRootsMatchDocumentedVectors(t *testing.T) {
	requireRoot := func(expected string, contents map[string]Hash) {
		actual, err := computeContentsRoot(contents).MarshalText()
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
	for count, expected := range map[int]string{
		0:     "bc500337ad661121c97a4414899b324f1d50e8fe980559e50cca685cfc065a91",
		1:     "69c2795de5afec69af7305e9a2556c29d5cd773cc8e03a383d6d02a65b48ce89",
		100:   "e11a0ec7c0430ae228793ca688240df8cc3e022ad7a4d84f26c8ab0126ae9bcd",
		10000: "bd884f6ba47ebe2636f355bbaaf0fa009f0b3930dcfdff90b06e673bbffd478e",
	} {
		contents := map[string]Hash{}
		for index := range count {
			contents[fmt.Sprintf("key/%d", index)] = hashValue(fmt.Appendf(nil, "value/%d", index))
		}
		requireRoot(expected, contents)
	}
	ascending := map[string]Hash{}
	for suffix := 0; len(ascending) < 200; suffix++ {
		if key := fmt.Sprintf("%03d/%d", len(ascending), suffix); int(newTreeEntry(0, key, Hash{}).priority>>24) == len(ascending) {
			ascending[key], suffix = hashValue(nil), -1
		}
	}
	requireRoot("0218f07c2aff4f227b2c5c0c05ff9efd16a477560efdf882564ec51b8ffc8c45", ascending)
}
