package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// newWindowWithFrame returns a file of zeros with one frame at offset, followed by tailBytes.
func newWindowWithFrame(t *testing.T, offset int, salt uint64, payload []byte, tailBytes int) *fileWindow {
	contents := make([]byte, offset+frameHeaderBytes+len(payload)+tailBytes)
	buildNextHeader(frameHeader{}, salt, payload, false).encodeTo(contents[offset:])
	copy(contents[offset+frameHeaderBytes:], payload)
	window := &fileWindow{}
	require.NoError(t, window.selectFile(vfs.NewMemFile(contents)))
	return window
}

func TestFrameHeaderIsFoundAcrossWindows(t *testing.T) {
	const salt = 7
	for offset := windowBytes - frameHeaderBytes - 1; offset <= windowBytes+1; offset++ {
		window := newWindowWithFrame(t, offset, salt, nil, offset%2*100)
		for start, expected := range map[int]bool{0: true, offset: true, offset + 1: false} {
			found, err := window.findFrameHeader(int64(start), salt)
			require.NoError(t, err)
			require.Equal(t, expected, found, "header at %d, search from %d", offset, start)
		}
	}
}

func TestFrameLargerThanWindowIsRead(t *testing.T) {
	const salt, offset = 7, windowBytes - 10
	expected := append(make([]byte, 2*windowBytes), "end"...)
	window := newWindowWithFrame(t, offset, salt, expected, 0)
	_, err := window.readAt(0, fileHeaderBytes)
	require.NoError(t, err)
	_, actual, isValid, err := window.readFrame(offset, salt)
	require.NoError(t, err)
	require.True(t, isValid)
	require.Equal(t, expected, actual)
}
