//go:build unix

package batchhash

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestMessagesNextToUnreadablePages(t *testing.T) {
	pageBytes := unix.Getpagesize()
	mapping, err := unix.Mmap(-1, 0, 3*pageBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	page := mapping[pageBytes : 2*pageBytes]
	require.NoError(t, unix.Mprotect(page, unix.PROT_READ|unix.PROT_WRITE))
	copy(page, generateMessages(1, func(int) int { return pageBytes })[0].Data)
	messages := generateMessages(600, func(int) int { return 0 })
	for length := range len(messages) / 2 {
		messages[2*length].Data, messages[2*length+1].Data = page[:length], page[pageBytes-length:]
	}
	messages[0].Data = nil
	checkSums(t, messages)
}
