package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLineFileAcceptsNoWriteAfterAFailedOne(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "out"))
	require.NoError(t, err)
	defer file.Close()
	readOnlyFile, err := os.Open(file.Name())
	require.NoError(t, err)
	defer readOnlyFile.Close()
	output := &lineFile{file: readOnlyFile}
	_, firstError := output.Write([]byte("first\n"))
	require.Error(t, firstError)
	output.file = file
	_, err = output.Write([]byte("second\n"))
	require.ErrorIs(t, err, firstError)
}
