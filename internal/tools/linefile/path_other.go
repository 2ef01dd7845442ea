//go:build !darwin

package linefile

import (
	"fmt"
	"os"
)

// getPath returns a path that opens file with any access mode.
func getPath(file *os.File) (string, error) { return fmt.Sprintf("/dev/fd/%d", file.Fd()), nil }
