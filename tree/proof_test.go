package tree

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProofsOfInclusionAndAbsence(t *testing.T) {
	keys := generateBinaryKeys(900)
	for _, stride := range []int{0, 2, 3, 100, 1000} {
		f := newFixture(t, nil)
		for index := 1; stride > 0 && index < len(keys)-1; index += stride {
			f.applyEdits([]Edit{{Key: keys[index], Value: Value{Hash: HashValue(keys[index])}}})
		}
		for _, key := range keys {
			proof, err := f.tree.Prove(key)
			require.NoError(t, err)
			valueHash, found, err := VerifyProof(f.tree.Root(), key, proof)
			require.NoError(t, err)
			expectedValue, expectedFound := f.expected[string(key)]
			require.Equal(t, expectedFound, found)
			require.Equal(t, expectedValue.Hash, valueHash)
		}
	}
}

func TestTamperedProofsAreRejected(t *testing.T) {
	f := newFixture(t, generateSequentialKeys(400))
	root := f.tree.Root()
	for _, key := range [][]byte{formatKey(200), append(formatKey(200), 0), formatKey(400)} {
		proof, err := f.tree.Prove(key)
		require.NoError(t, err)
		requireRejected := func(root Hash, tampered Proof) {
			_, found, err := VerifyProof(root, key, tampered)
			require.ErrorIs(t, err, ErrInvalidProof)
			require.False(t, found)
		}
		for index := range proof {
			for _, mask := range []byte{0x01, 0x80, 0xff} {
				tampered := slices.Clone(proof)
				tampered[index] ^= mask
				requireRejected(root, tampered)
			}
			requireRejected(root, proof[:index])
		}
		requireRejected(root, append(slices.Clone(proof), 0))
		requireRejected(EmptyRoot(), proof)
	}
}

// FuzzVerifyProof checks that an accepted proof states the truth, whichever key it was made for.
func FuzzVerifyProof(fuzzer *testing.F) {
	f := newFixture(fuzzer, generateSequentialKeys(60))
	root := f.tree.Root()
	for proofNumber := 0; proofNumber <= 60; proofNumber += 10 {
		proof, err := f.tree.Prove(formatKey(proofNumber))
		require.NoError(fuzzer, err)
		for keyNumber := 0; keyNumber <= 60; keyNumber += 5 {
			fuzzer.Add(formatKey(keyNumber), []byte(proof))
		}
	}
	fuzzer.Fuzz(func(t *testing.T, key, proof []byte) {
		valueHash, found, err := VerifyProof(root, key, proof)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidProof)
			return
		}
		expectedValue, expectedFound := f.expected[string(key)]
		require.Equal(t, expectedFound, found)
		require.Equal(t, expectedValue.Hash, valueHash)
	})
}
