package limits_test

import (
	"context"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestUnreadResponseToAGzipRequestIsChargedUntilItIsRead(t *testing.T) {
	f, key, value := newFixture(t, 1), []byte("key"), make([]byte, wire.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	_, err := f.client.Put(f.ctx, key, value)
	require.NoError(t, err)
	var (
		record rootdiffv1.GetResponse
		page   rootdiffv1.DiffResponse
	)
	for method, messages := range map[string][2]any{
		rootdiffv1.Store_Get_FullMethodName:  {&rootdiffv1.GetRequest{Key: key}, &record},
		rootdiffv1.Store_Diff_FullMethodName: {&rootdiffv1.DiffRequest{}, &page},
	} {
		ctx, cancel := context.WithCancel(f.ctx)
		stream, err := f.connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method, grpc.UseCompressor(gzip.Name))
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(messages[0]))
		f.waitForMetric(stalledMetric, func(stalledBytes int) bool { return stalledBytes >= len(value) })
		require.NoError(t, stream.RecvMsg(messages[1]))
		f.waitForMetric(budgetMetric, isZero)
		cancel()
	}
	require.Equal(t, value, record.Value)
	require.Equal(t, value, page.Changes[0].Value)
}
