//go:build failpoints

package failpoint

import (
	"slices"
	"strings"
)

// names is a comma-separated list that the linker sets.
var names string

var activeNames = strings.Split(names, ",")

// IsActive reports whether the binary was built with the named failpoint.
func IsActive(name string) bool { return slices.Contains(activeNames, name) }
