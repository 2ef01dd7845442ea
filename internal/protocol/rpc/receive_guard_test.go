package rpc

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
)

type countingGuard struct{ begunBytes, endedBytes atomic.Int64 }

func (g *countingGuard) BeginReceive(byteCount int) error {
	g.begunBytes.Add(int64(byteCount))
	return nil
}

func (g *countingGuard) EndReceive(byteCount int) { g.endedBytes.Add(int64(byteCount)) }

func TestGuardedStreamReceivesAsGRPCDoes(t *testing.T) {
	var guard countingGuard
	server := grpc.NewServer(append(NewServerOptions(), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) (err error) {
		method, _ := grpc.MethodFromServerStream(stream)
		if method == "/test/Guarded" {
			stream, err = GuardReceives(stream, &guard)
		}
		for err == nil {
			var requests rootdiffv1.Requests
			err = stream.RecvMsg(&requests)
			if err == nil {
				err = stream.SendMsg(&requests)
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}))...)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), NewDialOptions()...)
	require.NoError(t, err)
	defer connection.Close()

	valid := AppendMessage(nil, &rootdiffv1.Requests{Reads: []*rootdiffv1.KeyRead{{Key: bytes.Repeat([]byte("key"), 100_000)}}})
	emptyRead := AppendMessage(nil, &rootdiffv1.Requests{Reads: []*rootdiffv1.KeyRead{{}}})
	for name, testCase := range map[string]struct {
		message      Raw
		expectedCode codes.Code
	}{
		"Empty":         {nil, codes.OK},
		"Valid":         {valid, codes.OK},
		"Malformed":     {valid[:100], codes.Internal},
		"TooManyNested": {bytes.Repeat(emptyRead, maxNestedMessageCount+1), codes.Internal},
		"TooLarge":      {make(Raw, MaxMessageBytes+1), codes.ResourceExhausted},
	} {
		t.Run(name, func(t *testing.T) {
			for _, method := range []string{"/test/Guarded", "/test/Unguarded"} {
				for _, options := range [][]grpc.CallOption{nil, {grpc.UseCompressor(gzip.Name)}} {
					var actual Raw
					err := connection.Invoke(t.Context(), method, testCase.message, &actual, options...)
					require.Equal(t, testCase.expectedCode, status.Code(err), "%s: %v", method, err)
					require.True(t, err != nil || bytes.Equal(testCase.message, actual), method)
				}
			}
		})
	}
	require.Greater(t, guard.begunBytes.Load(), int64(len(valid)))
	require.Equal(t, guard.begunBytes.Load(), guard.endedBytes.Load())
}
