package main

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// enlargePipe raises the capacity of output, if it is a pipe, from 64 KiB to what Linux allows by default. The writer
// and the reader then wake each other less often, and work at the same time.
func enlargePipe(output io.Writer) {
	if file, isFile := output.(*os.File); isFile {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETPIPE_SZ, 1<<20) // Any other output works as it is.
	}
}
