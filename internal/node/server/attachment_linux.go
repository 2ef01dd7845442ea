package server

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// getAttachmentID returns the kernel's sequence number of the disk that holds path, which is new each time a disk is
// attached. It is empty for a filesystem without one block device, and before Linux 5.15.
func getAttachmentID(path string) string {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return ""
	}
	// A partition has the number of its parent.
	for _, name := range []string{"diskseq", "../diskseq"} {
		if number, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/%s", unix.Major(status.Dev), unix.Minor(status.Dev), name)); err == nil {
			return string(number)
		}
	}
	return ""
}

// getDirectoryID returns the device and inode of path, or "" if it does not exist.
func getDirectoryID(path string) string {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%d:%d", status.Dev, status.Ino)
}
