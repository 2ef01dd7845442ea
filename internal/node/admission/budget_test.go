package admission

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/virtualtime"
)

const mebibyte = 1 << 20

func newTestBudget(limitBytes int64, connectionsByAddress map[net.Addr]net.Conn) *Budget {
	return NewBudget(BudgetConfig{
		LimitBytes: limitBytes, Logger: slog.New(slog.DiscardHandler),
		FindConnection: func(local, _ net.Addr) net.Conn { return connectionsByAddress[local] },
	})
}

func TestOnlyTheOldestStallsBeyondTheLimitAreClosed(t *testing.T) {
	const heldBytes, stalledBytes = mebibyte, 2 * (mebibyte + StreamOverheadBytes)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connections, connectionsByAddress := map[string]net.Conn{}, map[net.Addr]net.Conn{}
	for _, name := range []string{"idle", "reading", "first", "second", "third"} {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		connections[name], connectionsByAddress[connection.LocalAddr()] = connection, connection
	}
	virtualtime.RunTest(t, func(t *testing.T) {
		budget := newTestBudget(2*stalledBytes, connectionsByAddress)
		beginTransfer := func(name string, byteCount, queuedBytes int) *Account {
			account := budget.OpenAccount(peer.NewContext(t.Context(), &peer.Peer{LocalAddr: connections[name].LocalAddr()}), func() int { return queuedBytes })
			account.BeginTransfer(byteCount)
			return account
		}
		beginTransfer("idle", 10*heldBytes, 10*heldBytes).EndTransfer(10 * heldBytes)
		reading := beginTransfer("reading", 10*heldBytes, 0)
		requireClosedAfterOneSecond := func(expected ...string) {
			for range 10 {
				time.Sleep(100 * time.Millisecond)
				reading.BeginTransfer(1)
				reading.EndTransfer(1)
			}
			var actual []string
			for name, connection := range connections {
				if rpc.IsClosed(connection) {
					actual = append(actual, name)
				}
			}
			require.ElementsMatch(t, expected, actual)
		}
		for _, name := range []string{"first", "second"} {
			beginTransfer(name, heldBytes, 0)
			requireClosedAfterOneSecond()
		}
		third := beginTransfer("third", 0, heldBytes)
		requireClosedAfterOneSecond("first")
		require.EqualValues(t, stalledBytes, budget.Stats().StalledBytes)

		// The write on a closed connection never ends.
		require.NoError(t, connections["second"].Close())
		third.EndTransfer(0)
		reading.EndTransfer(10 * heldBytes)
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, BudgetStats{LimitBytes: 2 * stalledBytes, EvictionCount: 1}, budget.Stats())
		require.False(t, budget.isCheckScheduled)
	})
}

func TestSlowUploadIsEvictedOnlyForAWaiter(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		budget := newTestBudget(8*mebibyte, nil)
		var uploads sync.WaitGroup
		finish := make(chan struct{})
		for index := range 6 {
			account := budget.OpenAccount(t.Context(), nil)
			require.NoError(t, account.Reserve(t.Context(), Bulk, mebibyte, 0))
			uploads.Go(func() {
				defer account.Close()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				assert.Equal(t, index == 0, account.RunUpload(func() {
					select {
					case <-ctx.Done():
					case <-finish:
					}
				}, cancel), "upload %d", index)
			})
			time.Sleep(time.Second)
		}
		require.Zero(t, budget.Stats().EvictionCount)
		require.NoError(t, budget.OpenAccount(t.Context(), nil).Reserve(t.Context(), Interactive, wire.FirstPageBytes, 0))
		require.NoError(t, budget.OpenAccount(t.Context(), nil).Reserve(t.Context(), Bulk, mebibyte, 2*checkInterval))
		close(finish)
		uploads.Wait()
		time.Sleep(time.Second)
	})
}

func TestWaitersAreGrantedByPriorityAndThenByWhatTheyHold(t *testing.T) {
	budget := newTestBudget(8*mebibyte, nil)
	openAccount := func(heldBytes int) *Account {
		account := budget.OpenAccount(t.Context(), nil)
		account.Charge(heldBytes)
		return account
	}
	holder, wake := openAccount(7*mebibyte), make(chan struct{}, 1)
	greedy, modest, live := openAccount(mebibyte), openAccount(0), openAccount(0)
	for _, account := range []*Account{greedy, modest, live} {
		require.False(t, account.RequestPage(account == live, mebibyte, wake))
	}
	for _, expected := range []struct {
		releasedBytes int
		account       *Account
	}{{3 * mebibyte / 2, live}, {3 * mebibyte / 2, modest}, {mebibyte, greedy}} {
		require.Empty(t, wake)
		holder.Release(expected.releasedBytes)
		<-wake
		require.True(t, expected.account.RequestPage(expected.account == live, mebibyte, wake))
	}
	require.Equal(t, apierror.Overloaded, apierror.Convert(holder.Reserve(t.Context(), Bulk, 1, 0)).Code)
	require.NoError(t, holder.ReserveResident(4*mebibyte))
	require.Equal(t, apierror.Overloaded, apierror.Convert(live.ReserveResident(1)).Code)
	holder.Close()
	require.NoError(t, live.ReserveResident(1))
}

func TestRandomReservationsStayWithinTheLimitAndAreAllReleased(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		budget := newTestBudget(8*mebibyte, nil)
		var clients sync.WaitGroup
		for seed := range uint64(50) {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 50 {
					account, byteCount := budget.OpenAccount(t.Context(), nil), 1+random.IntN(mebibyte)
					if random.IntN(2) == 0 {
						_ = account.Reserve(t.Context(), GetPriority(byteCount), byteCount, time.Duration(random.IntN(20))*time.Millisecond)
					} else if !account.RequestPage(random.IntN(2) == 0, byteCount, nil) {
						time.Sleep(time.Millisecond)
						account.RequestPage(false, 1+random.IntN(mebibyte), nil)
					}
					assert.LessOrEqual(t, budget.Stats().UsedBytes, budget.GetLimitBytes())
					time.Sleep(time.Duration(random.IntN(10)) * time.Millisecond)
					account.Close()
				}
			})
		}
		clients.Wait()
		stats := budget.Stats()
		require.NotZero(t, stats.RefusalCount)
		require.Zero(t, stats.UsedBytes+stats.WaitingBytes)
	})
}
