// Command build writes a rootdiff binary with fault hooks, for "rootdiff check --binary".
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"path/filepath"
	"slices"

	"github.com/fourwinds-freight/rootdiff/internal/base/failpoint"
	"github.com/fourwinds-freight/rootdiff/internal/testing/overlay"
	"github.com/fourwinds-freight/rootdiff/test/planted"
)

func main() {
	names := slices.Sorted(maps.Keys(planted.Bugs))
	output := flag.String("o", "rootdiff-faults", "path of the binary")
	name := flag.String("bug", "", fmt.Sprintf("also plant one of %v", names))
	hasSmallLimits := flag.Bool("small-limits", false, "flush, evict, compact and truncate many times a second")
	isLargeCluster := flag.Bool("large-cluster", false, "use the feeds and client limits of a large cluster from 4 nodes on")
	flag.Parse()
	_, found := planted.Bugs[*name]
	if !found && *name != "" {
		log.Fatalf("unknown bug %q, expected one of %v", *name, names)
	}
	failpoints := []string{*name}
	if *hasSmallLimits {
		failpoints = append(failpoints, failpoint.SmallLimits)
	}
	var patches []overlay.Patch
	if *isLargeCluster {
		patches = planted.LargeCluster
	}
	path, err := filepath.Abs(*output)
	if err == nil {
		err = planted.Build(path, failpoints, patches...)
	}
	if err != nil {
		log.Fatal(err)
	}
}
