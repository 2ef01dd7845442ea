package server

import "golang.org/x/sys/unix"

func exchangePaths(first, second string) error {
	return unix.RenamexNp(first, second, unix.RENAME_SWAP)
}
