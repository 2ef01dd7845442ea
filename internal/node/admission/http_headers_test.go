package admission

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBodyThatTLSReadsWithTheHeadersNeedsNoRoomInTheBudget(t *testing.T) {
	budget := NewBudget(BudgetConfig{LimitBytes: 1 << 20})
	budget.OpenAccount(t.Context(), nil).Charge(1 << 20)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) }))
	server.Listener, server.Config.ConnState = budget.ChargeHeaders(server.Listener), HandleConnectionState
	server.StartTLS()
	defer server.Close()
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.DynamicRecordSizingDisabled = true
	connection, err := tls.Dial("tcp", server.Listener.Addr().String(), config)
	require.NoError(t, err)
	defer connection.Close()

	sendRequest := func(paddingBytes, bodyBytes int) error {
		request := httptest.NewRequest(http.MethodPut, "/", bytes.NewReader(make([]byte, bodyBytes)))
		request.Header.Set("Padding", strings.Repeat("p", paddingBytes))
		var encoded bytes.Buffer
		require.NoError(t, request.Write(&encoded))
		_, _ = connection.Write(encoded.Bytes()) // The read reports a closed connection.
		_, err := connection.Read(make([]byte, 4096))
		return err
	}
	for _, paddingBytes := range []int{0, 0, 15 << 10} {
		require.NoError(t, sendRequest(paddingBytes, 60<<10))
	}
	require.Error(t, sendRequest(100<<10, 0), "large headers still need room")
}

func TestReadThatBeganDuringARequestIsNotRefusedAsHeaders(t *testing.T) {
	budget := NewBudget(BudgetConfig{LimitBytes: 1 << 20})
	budget.OpenAccount(t.Context(), nil).Charge(1 << 20)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := budget.ChargeHeaders(listener).Accept()
	require.NoError(t, err)
	defer receiver.Close()

	HandleConnectionState(receiver, http.StateActive)
	result := make(chan error)
	go func() {
		_, err := receiver.Read(make([]byte, 64<<10))
		result <- err
	}()
	time.Sleep(50 * time.Millisecond) // A read that has not begun by then is short, and passes too.
	HandleConnectionState(receiver, http.StateIdle)
	_, err = sender.Write(make([]byte, 60<<10))
	require.NoError(t, err)
	require.NoError(t, <-result)
}
