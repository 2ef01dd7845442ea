// Package virtualtime runs tests in synctest bubbles, also under the race detector.
package virtualtime

import (
	"testing"
	"testing/synctest"
)

// RunTest is synctest.Test.
func RunTest(t *testing.T, test func(*testing.T)) {
	defer serializeTimers()()
	synctest.Test(t, test) //nolint:forbidigo // The one call.
}
