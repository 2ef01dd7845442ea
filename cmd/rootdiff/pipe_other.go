//go:build !linux

package main

import (
	"io"
	"os"
)

func enlargePipe(io.Writer) {}

// countUnreadBytes returns 0, since only Linux tells the writer of a pipe.
func countUnreadBytes(*os.File, os.FileMode) (int, error) { return 0, nil }
