//go:build failpoints

package failpoint

import (
	"cmp"
	"os"
	"slices"
	"strings"
)

// names is a comma-separated list that the linker sets. Without it, the variable ROOTDIFF_FAILPOINTS has the list.
var names string

var activeNames = strings.Split(cmp.Or(names, os.Getenv("ROOTDIFF_FAILPOINTS")), ",")

// IsActive reports whether the binary was built with the named failpoint.
func IsActive(name string) bool { return slices.Contains(activeNames, name) }
