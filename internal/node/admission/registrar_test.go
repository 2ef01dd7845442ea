package admission

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

func TestFullBudgetAdmitsASixteenthOfItInUploads(t *testing.T) {
	const limitBytes = 32 * wire.MaxValueBytes
	budget := NewBudget(BudgetConfig{LimitBytes: limitBytes})
	budget.OpenAccount(t.Context(), nil).Charge(limitBytes)
	handle := budget.NewUploadHandle("put")
	beginUpload := func() (context.Context, error) {
		return handle(peer.NewContext(t.Context(), &peer.Peer{Addr: new(net.TCPAddr)}), &tap.Info{FullMethodName: "put"})
	}
	first, err := beginUpload()
	require.NoError(t, err)
	_, err = beginUpload()
	require.NoError(t, err)
	_, err = beginUpload()
	require.ErrorIs(t, err, apierror.Overloaded)

	require.NoError(t, budget.receiveRequest(first, func(*Account) error { return nil }))
	_, err = beginUpload()
	require.NoError(t, err)
}
