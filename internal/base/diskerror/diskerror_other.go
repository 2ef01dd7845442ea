//go:build !linux

package diskerror

import "syscall"

var systemDataLossErrors []syscall.Errno
