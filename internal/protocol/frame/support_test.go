package frame

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testTimeout = 20 * time.Second

var (
	errTestEnded  = errors.New("the test has ended")
	emptySettings = appendHeader(nil, header{frameType: typeSettings})
	clientPreface = []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
)

func keepPlaintext(socket net.Conn) (net.Conn, error) { return socket, nil }

func openSockets(t testing.TB) (client, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func newTLSConfig(t testing.TB) *tls.Config {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{"node"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	config := &tls.Config{ServerName: "node", RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}}
	config.RootCAs.AddCert(certificate)
	return config
}

// testEnd stands for gRPC at one end of a connection.
type testEnd struct {
	*Connection
	// http2 and readErr are valid once isDone is closed.
	http2   bytes.Buffer
	readErr error
	isDone  chan struct{}
}

func startEnd(t testing.TB, role Role, socket net.Conn, secure func(net.Conn) (net.Conn, error)) *testEnd {
	e := &testEnd{isDone: make(chan struct{})}
	var err error
	e.Connection, err = NewConnection(role, socket, secure)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close(); <-e.isDone })
	go func() {
		defer close(e.isDone)
		if role == Client {
			_, _ = e.Write(clientPreface)
		}
		_, _ = e.Write(emptySettings)
		_, e.readErr = e.http2.ReadFrom(e)
	}()
	return e
}

// transportNames lists the kinds of connectEnds. A portable socket has no descriptor, as in the simulation.
var transportNames = []string{"plaintext", "tls", "portable"}

func connectEnds(t testing.TB, transportName string) (client, server *testEnd) {
	clientSocket, serverSocket := openSockets(t)
	secureClient, secureServer := keepPlaintext, keepPlaintext
	switch transportName {
	case "tls":
		config := newTLSConfig(t)
		secureClient = func(socket net.Conn) (net.Conn, error) { return tls.Client(socket, config), nil }
		secureServer = func(socket net.Conn) (net.Conn, error) { return tls.Server(socket, config), nil }
	case "portable":
		clientSocket, serverSocket = struct{ net.Conn }{clientSocket}, struct{ net.Conn }{serverSocket}
	}
	client, server = startEnd(t, Client, clientSocket, secureClient), startEnd(t, Server, serverSocket, secureServer)
	waitUntil(t, func() bool {
		return FindConnection(client.LocalAddr()) != nil && FindConnection(server.LocalAddr()) != nil
	})
	return client, server
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func openChannels(t testing.TB, client, server *testEnd, id uint32, account Account) (clientChannel, serverChannel *Channel) {
	clientChannel, err := client.OpenChannel(id)
	require.NoError(t, err)
	serverChannel, err = server.AcceptChannel(id, account)
	require.NoError(t, err)
	t.Cleanup(func() { clientChannel.Close(errTestEnded); serverChannel.Close(errTestEnded) })
	return clientChannel, serverChannel
}

// testAccount refuses a channel more than limitBytes.
type testAccount struct {
	limitBytes int

	mutex                   sync.Mutex
	receiveBytes, sendBytes int
}

var errOverloaded = errors.New("overloaded")

func (a *testAccount) addBytes(receiveBytes, sendBytes int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.receiveBytes, a.sendBytes = a.receiveBytes+receiveBytes, a.sendBytes+sendBytes
}

func (a *testAccount) getBytes() (receiveBytes, sendBytes int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.receiveBytes, a.sendBytes
}

func (a *testAccount) isEmpty() bool {
	receiveBytes, sendBytes := a.getBytes()
	return receiveBytes == 0 && sendBytes == 0
}

func (a *testAccount) ReserveReceive(byteCount, totalBytes int) error {
	if totalBytes > a.limitBytes {
		return errOverloaded
	}
	a.addBytes(byteCount, 0)
	return nil
}

func (a *testAccount) ReleaseReceive(byteCount int) { a.addBytes(-byteCount, 0) }
func (a *testAccount) BeginSend(byteCount int)      { a.addBytes(0, byteCount) }
func (a *testAccount) EndSend(byteCount int)        { a.addBytes(0, -byteCount) }

func encodeFrame(frameType byte, channelID uint32, payload ...[]byte) []byte {
	joined := bytes.Join(payload, nil)
	return append(appendHeader(nil, header{payloadBytes: len(joined), frameType: frameType, channelID: channelID}), joined...)
}

func encodeSize(size uint32) []byte { return binary.BigEndian.AppendUint32(nil, size) }

// clientHandshake is what a client with the protocol sends first.
var clientHandshake = slices.Concat(clientPreface, encodeFrame(typeSettings, 0, announcement))

// discardingSocket takes every write, and has nothing to read.
type discardingSocket struct{ net.Conn }

func (discardingSocket) Write(data []byte) (int, error) { return len(data), nil }
func (discardingSocket) Read([]byte) (int, error)       { return 0, io.EOF }

// newDetachedServer returns a connection whose bytes the test passes to reader.parseBytes.
func newDetachedServer(t testing.TB) *Connection {
	connection, err := NewConnection(Server, discardingSocket{}, keepPlaintext)
	require.NoError(t, err)
	require.NoError(t, connection.reader.parseBytes(clientHandshake))
	return connection
}
