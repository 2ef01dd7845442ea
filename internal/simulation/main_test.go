//go:build simulation

package simulation

import "testing"

func TestMain(m *testing.M) { RunMain(m) }
