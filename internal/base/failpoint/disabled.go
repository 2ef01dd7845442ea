//go:build !failpoints

// Package failpoint switches on planted bugs and lowered limits in the binaries that test/planted builds.
// Without the build tag "failpoints" every call is constant, and the compiler removes the guarded code.
package failpoint

// IsActive reports whether the binary was built with the named failpoint.
func IsActive(string) bool { return false }
