package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/testing/knownbug"
)

// imitateEarlierRelease makes the replacement answer as a node that neither checks a call's cluster nor names its format version.
// onAnswer follows each call that it answers.
func (r *addressReuse) imitateEarlierRelease(onAnswer func(request any, err error)) grpc.DialOption {
	return grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		var server peer.Peer
		err := invoke(metadata.NewOutgoingContext(ctx, nil), method, request, response, connection, append(options, grpc.Peer(&server))...)
		if server.Addr != nil && server.Addr.String() == r.replacement.Endpoints()[0] {
			switch response := response.(type) {
			case *rootdiffv1.GroupAssignment:
				response.FormatVersion = 0
			case *rootdiffv1.ReportConsumerResponse:
				response.FormatVersion = 0
			}
			onAnswer(request, err)
		}
		return err
	})
}

func TestMemberIgnoresAnotherClusterOfAnEarlierRelease(t *testing.T) {
	for _, storesCursors := range []bool{false, true} {
		t.Run(fmt.Sprint("stores_cursors_", storesCursors), func(t *testing.T) {
			r := startAddressReuse(t, 1)
			var batchCount, heartbeatCount atomic.Int64
			var firstRequestID atomic.Value
			store := r.newClient(1, r.imitateEarlierRelease(func(request any, _ error) {
				heartbeat, isHeartbeat := request.(*rootdiffv1.GroupHeartbeat)
				if isHeartbeat {
					firstRequestID.CompareAndSwap(nil, heartbeat.RequestId)
					assert.Equal(t, firstRequestID.Load(), heartbeat.RequestId, "the member has adopted an assignment")
					heartbeatCount.Add(1)
				}
			}))
			startFollow(t, store, client.FollowOptions{Group: "dock", StoreCursors: storesCursors}, func(context.Context, *client.Batch) error {
				batchCount.Add(1)
				return nil
			})
			waitUntil(t, func() bool { return batchCount.Load() > 0 })
			r.switchClusters()
			// Every fourth heartbeat has the cursors.
			waitUntil(t, func() bool { return heartbeatCount.Load() > 5 || t.Failed() })
		})
	}
}

func TestStartingMemberIgnoresAnotherClusterOfAnEarlierRelease(t *testing.T) {
	r := startAddressReuse(t, 1)
	var heartbeatCount atomic.Int64
	var firstRequestID atomic.Value
	store := r.newClient(1, r.imitateEarlierRelease(func(request any, _ error) {
		heartbeat, isHeartbeat := request.(*rootdiffv1.GroupHeartbeat)
		if isHeartbeat {
			firstRequestID.CompareAndSwap(nil, heartbeat.RequestId)
			assert.Equal(t, firstRequestID.Load(), heartbeat.RequestId, "the member has adopted an assignment")
			heartbeatCount.Add(1)
		}
	}))
	_, err := store.GetShardCount(t.Context())
	require.NoError(t, err)
	r.switchClusters()
	startFollow(t, store, client.FollowOptions{Group: "dock"}, func(context.Context, *client.Batch) error { return nil })
	waitUntil(t, func() bool { return heartbeatCount.Load() > 5 || t.Failed() })
}

func TestReportToAnotherClusterOfAnEarlierReleaseIsRepeated(t *testing.T) {
	r := startAddressReuse(t, 1)
	var acceptedReport atomic.Pointer[rootdiffv1.ConsumerReport]
	var batchCount atomic.Int64
	isRepeated := make(chan bool, 1)
	checkFormatVersion := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, response, connection, options...)
		reportResponse, isReport := response.(*rootdiffv1.ReportConsumerResponse)
		if isReport && err == nil {
			assert.NotZero(t, reportResponse.FormatVersion, "a node of this release omits its format version")
		}
		return err
	}
	store := r.newClient(1, r.imitateEarlierRelease(func(request any, err error) {
		report, isReport := request.(*rootdiffv1.ConsumerReport)
		if isReport && err == nil && !acceptedReport.CompareAndSwap(nil, report) && len(isRepeated) == 0 {
			isRepeated <- report == acceptedReport.Load()
		}
	}), grpc.WithChainUnaryInterceptor(checkFormatVersion))
	stop := startFollow(t, store, client.FollowOptions{ConsumerName: "dock"}, func(context.Context, *client.Batch) error {
		batchCount.Add(1)
		return nil
	})
	waitUntil(t, func() bool { return batchCount.Load() > 0 })
	r.switchClusters()
	waitUntil(t, func() bool { return len(isRepeated) > 0 })
	stop()
	require.True(t, <-isRepeated, "the consumer counts a report to another cluster as delivered")
}

func TestMemberOutlivesAnotherClusterThatRefusesItsToken(t *testing.T) {
	require.NoError(t, followWithRefusedToken(t, false))
}

func TestMemberOutlivesAnEarlierReleaseThatRefusesItsToken(t *testing.T) {
	knownbug.ExpectFailure(t, "cons-5", followWithRefusedToken(t, true))
}

// followWithRefusedToken returns nil if a member outlives several refusals by another cluster. With isEarlierRelease,
// that cluster does not see the cluster ID of a call.
func followWithRefusedToken(t *testing.T, isEarlierRelease bool) error {
	r := startAddressReuse(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var refusalCount atomic.Int64
	// The original cluster needs no token, so the client sends one only to the replacement.
	addToken := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if !slices.Contains(r.replacement.Endpoints(), r.target.Load().(string)) || method != rootdiffv1.Groups_RenewMembership_FullMethodName {
			return invoke(ctx, method, request, response, connection, options...)
		}
		if isEarlierRelease {
			ctx = metadata.NewOutgoingContext(ctx, nil)
		}
		err := invoke(metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer unknown"), method, request, response, connection, options...)
		if errors.Is(apierror.Convert(err), client.ErrUnauthenticated) && refusalCount.Add(1) > 5 {
			cancel()
		}
		return err
	}
	switchClusters := sync.OnceFunc(r.switchClusters)
	err := r.newClient(1, grpc.WithChainUnaryInterceptor(addToken)).Follow(ctx, client.FollowOptions{Group: "dock", OnError: func(error) {}}, func(context.Context, *client.Batch) error {
		switchClusters()
		return nil
	})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	require.ErrorIs(t, err, client.ErrUnauthenticated)
	return err
}

func TestConfirmationOutlivesAnEarlierReleaseThatRefusesIt(t *testing.T) {
	r := startAddressReuse(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var refusalCount atomic.Int64
	store := r.newClient(1, r.imitateEarlierRelease(func(request any, _ error) {
		_, isConfirmation := request.(*rootdiffv1.ConfirmCursorsRequest)
		if isConfirmation && refusalCount.Add(1) > 1 {
			cancel()
		}
	}))
	confirmation := client.Confirmation{Group: "dock"}
	require.ErrorIs(t, store.ConfirmCursors(ctx, confirmation), client.ErrNotFound)
	r.switchClusters()
	require.ErrorIs(t, store.ConfirmCursors(ctx, confirmation), context.Canceled)
}

func TestReportToAnotherClusterIsRepeatedInFormatVersion2(t *testing.T) {
	r := startAddressReuse(t, 1)
	var firstReportCount, laterReportCount atomic.Int64
	setFormatVersion := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, response, connection, options...)
		topology, isTopology := response.(*rootdiffv1.Topology)
		if isTopology {
			topology.FormatVersion = wire.FormatVersion2
		}
		return err
	}
	store := r.newClient(1, grpc.WithChainUnaryInterceptor(setFormatVersion), r.imitateEarlierRelease(func(request any, _ error) {
		report, isReport := request.(*rootdiffv1.ConsumerReport)
		if report.GetIsFirst() {
			firstReportCount.Add(1)
		} else if isReport {
			laterReportCount.Add(1)
		}
	}))
	_, err := store.GetTopology(t.Context())
	require.NoError(t, err)
	r.switchClusters()
	startFollow(t, store, client.FollowOptions{ConsumerName: "dock"}, func(context.Context, *client.Batch) error { return nil })
	waitUntil(t, func() bool { return firstReportCount.Load()+laterReportCount.Load() > 1 })
	require.Greater(t, firstReportCount.Load(), int64(1), "the consumer counts a report to another cluster as delivered")
}
