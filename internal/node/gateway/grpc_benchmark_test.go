package gateway

import (
	"fmt"
	"testing"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/bulkencode"
)

func BenchmarkAppendChanges(b *testing.B) {
	changes := make([]client.Change, 10_000)
	for index := range changes {
		changes[index] = client.Change{Kind: client.ChangeAdd, Key: fmt.Appendf(nil, "parcel/%09d", index), Value: make([]byte, 16)}
	}
	b.ReportAllocs()
	for b.Loop() {
		recycle.RecycleBuffer(diffFields.appendChanges(bulkencode.GrowForChanges(nil, changes), changes, false))
	}
}
