package server

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

func TestLargePagesAreEncodedWithoutCopying(t *testing.T) {
	changes := slices.Clip(bytes.Repeat([]byte("change"), minSharedChangesBytes))
	message := &rootdiffv1.Responses{
		Writes: []*rootdiffv1.ShardWriteResult{{Id: 1, Generation: 7}},
		Pages: []*rootdiffv1.PageReadResult{
			{Id: 2, Changes: []byte("small"), Done: true},
			{Id: 3, Changes: changes, ChangeCount: 9, LastKey: []byte("key"), To: &rootdiffv1.Root{Generation: 7}},
			{Id: 4, Changes: changes[1:], Done: true},
		},
	}
	parts := encodeResponses(message).(rpc.RawParts)
	require.Same(t, &changes[0], &parts[1][0])
	var decoded rootdiffv1.Responses
	require.NoError(t, proto.Unmarshal(bytes.Join(parts, nil), &decoded))
	require.True(t, proto.Equal(message, &decoded))
}
