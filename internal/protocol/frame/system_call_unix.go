//go:build unix && (!linux || race)

package frame

import (
	"errors"
	"syscall"
)

// Package syscall tells the race detector that a write precedes the read of its bytes.

func writeSocket(fileDescriptor int, data []byte) (int, error) {
	return transferBytes(syscall.Write, fileDescriptor, data)
}

func writeSocketPieces(fileDescriptor int, pieces [][]byte) (totalBytes int, _ error) {
	for _, piece := range pieces {
		byteCount, err := writeSocket(fileDescriptor, piece)
		if err != nil && totalBytes == 0 {
			return 0, err
		}
		if totalBytes += byteCount; byteCount < len(piece) {
			break
		}
	}
	return totalBytes, nil
}

func readSocket(fileDescriptor int, buffer []byte) (int, error) {
	return transferBytes(syscall.Read, fileDescriptor, buffer)
}

func transferBytes(transfer func(int, []byte) (int, error), fileDescriptor int, data []byte) (int, error) {
	for {
		byteCount, err := transfer(fileDescriptor, data)
		if !errors.Is(err, syscall.EINTR) {
			return max(byteCount, 0), err
		}
	}
}
