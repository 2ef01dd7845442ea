package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

func TestStatusShowsNoUnknownSizeAsZero(t *testing.T) {
	unknown, leaderless := &rootdiffv1.GroupStatus{}, &rootdiffv1.GroupStatus{KeyCount: 5, DiskBytes: 100}
	for expected, status := range map[string]*rootdiffv1.StatusResponse{
		"0 keys, 0 B on disk per copy":   {Shards: []*rootdiffv1.GroupStatus{{Leader: 1}}},
		"5 keys, 100 B on disk per copy": {KeyCount: 5, DiskBytes: 100, Shards: []*rootdiffv1.GroupStatus{leaderless}},
		"unknown":                        {Shards: []*rootdiffv1.GroupStatus{unknown}},
		"5 keys, 100 B on disk per copy, and 2 shards of unknown size": {KeyCount: 5, DiskBytes: 100, Shards: []*rootdiffv1.GroupStatus{unknown, leaderless, unknown}},
	} {
		require.Equal(t, expected, formatDataSize(status))
	}
}
