package catchup

import (
	"testing"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

// BenchmarkLivePage measures Submit to Release for a diff of 60 changes between adjacent roots.
func BenchmarkLivePage(b *testing.B) {
	for _, variant := range []struct {
		name         string
		prefix       []byte
		isRepeatable bool
	}{
		{"no-match", []byte("other/"), false},
		{"one-change", formatKey(7), false},
		{"all-changes", nil, false},
		{"all-changes-shared", nil, true},
	} {
		b.Run(variant.name, func(b *testing.B) {
			s := newTestShard(b, Config{})
			request := &rootdiffv1.PageRead{From: s.publishKeys(60, 1), To: s.publishKeys(60, 1), Prefixes: [][]byte{variant.prefix}, MaxChanges: 100}
			consumer := s.openConsumer()
			b.ReportAllocs()
			for b.Loop() {
				if !variant.isRepeatable {
					request.MaxChanges++ // Makes the page a cache miss.
				}
				if result := consumer.readPage(request); !result.Done {
					b.Fatal(result.Error)
				}
			}
		})
	}
}
