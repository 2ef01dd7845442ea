// Package propertyseed makes the property tests of a package repeatable.
package propertyseed

import (
	"flag"
	"log"
	"testing"
)

// Main is the TestMain of a package that uses pgregory.net/rapid. The flag -rapid.seed selects other inputs, and 0 random ones.
func Main(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
