package admission

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
)

// usageReporter sends the used bytes of budget from within Batch, and its rangeRequestBytes from within ReadRanges.
type usageReporter struct {
	rootdiffv1.UnimplementedStoreServer
	budget    *Budget
	usedBytes chan int64
}

func (r usageReporter) Batch(context.Context, *rootdiffv1.BatchRequest) (*rootdiffv1.WriteResponse, error) {
	r.usedBytes <- r.budget.Stats().UsedBytes
	return &rootdiffv1.WriteResponse{}, nil
}

func (r usageReporter) ReadRanges(request *rootdiffv1.ReadRangesRequest, stream grpc.ServerStreamingServer[rootdiffv1.ReadRangesResponse]) error {
	r.budget.mutex.Lock()
	r.usedBytes <- r.budget.rangeRequests.usedBytes
	r.budget.mutex.Unlock()
	if usedBytes := r.budget.Stats().UsedBytes; usedBytes < int64(proto.Size(request)) {
		return fmt.Errorf("usedBytes is %d, expected at least the request's %d", usedBytes, proto.Size(request))
	}
	ReleaseRangeRequest(stream.Context())
	if err := r.budget.OpenAccount(stream.Context(), nil).AdmitRangeRequest(int(r.budget.GetLimitBytes() / 2)); err != nil {
		return err
	}
	// The request must leave the streams' half of the budget unused.
	if err := r.budget.OpenAccount(stream.Context(), nil).ReserveResident(int(r.budget.GetLimitBytes() / 2)); err != nil {
		return err
	}
	return stream.Send(&rootdiffv1.ReadRangesResponse{})
}

func TestRequestIsReservedAtItsDecodedSize(t *testing.T) {
	const elementCount = 1000
	reporter := usageReporter{budget: NewBudget(BudgetConfig{LimitBytes: 64 << 20}), usedBytes: make(chan int64, 1)}
	server := grpc.NewServer(rpc.NewServerOptions()...)
	rootdiffv1.RegisterStoreServer(reporter.budget.WrapRegistrar(server, rpc.MaxMessageBytes, "/peer"), reporter)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), append(rpc.NewDialOptions(), grpc.WithDefaultCallOptions(grpc.WaitForReady(true)))...)
	require.NoError(t, err)
	defer connection.Close()
	store := rootdiffv1.NewStoreClient(connection)

	t.Run("Batch", func(t *testing.T) {
		_, err := store.Batch(t.Context(), &rootdiffv1.BatchRequest{Operations: slices.Repeat([]*rootdiffv1.Operation{{}}, elementCount)})
		require.NoError(t, err)
		require.Greater(t, <-reporter.usedBytes, int64(elementCount*unsafe.Sizeof(rootdiffv1.Operation{})))
	})
	t.Run("ReadRanges", func(t *testing.T) {
		request := &rootdiffv1.ReadRangesRequest{Ranges: slices.Repeat([]*rootdiffv1.KeyRange{{}}, elementCount)}
		stream, err := store.ReadRanges(t.Context(), request)
		require.NoError(t, err)
		_, err = stream.Recv()
		require.NoError(t, err)
		require.Greater(t, <-reporter.usedBytes, int64(elementCount*unsafe.Sizeof(rootdiffv1.KeyRange{})))

		// The handler has left the limit of range requests used up, and no further one may wait.
		reporter.budget.mutex.Lock()
		reporter.budget.undecodedBytes = reporter.budget.GetLimitBytes() / 4
		reporter.budget.mutex.Unlock()
		stream, err = store.ReadRanges(t.Context(), request)
		require.NoError(t, err)
		_, err = stream.Recv()
		require.ErrorContains(t, err, "range requests hold")
		require.Empty(t, reporter.usedBytes)
	})
}
