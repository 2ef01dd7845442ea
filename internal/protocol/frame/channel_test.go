package frame

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func forEachTransport(t *testing.T, test func(t *testing.T, client, server *testEnd)) {
	for _, name := range transportNames {
		t.Run(name, func(t *testing.T) {
			client, server := connectEnds(t, name)
			test(t, client, server)
		})
	}
}

var messagePattern = func() []byte {
	pattern := make([]byte, WindowBytes+2<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern)
	return pattern
}()

// generateMessages returns messages from empty to larger than the window.
func generateMessages(seed uint64) (messages [][]byte) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 300 {
		messages = append(messages, messagePattern[random.IntN(1<<20):][:random.IntN(1<<random.IntN(19))])
	}
	return slices.Insert(messages, random.IntN(len(messages)), messagePattern)
}

type countingTracker struct{ releaseCount *atomic.Int64 }

func (countingTracker) HandleQueued(int) {}
func (c countingTracker) HandleRelease() { c.releaseCount.Add(1) }

// sendMessages uses every form of send, and overwrites the buffers that it may.
func sendMessages(t *testing.T, channel *Channel, messages [][]byte, heldCount *atomic.Int64) {
	for index, message := range messages {
		if index%7 == 0 {
			channel.WaitUntilWritable()
		}
		if index%3 == 0 {
			heldCount.Add(-1)
			assert.NoError(t, channel.SendShared([][]byte{message[:len(message)/2], nil, message[len(message)/2:]}, countingTracker{heldCount}))
			continue
		}
		buffer := bytes.Clone(message)
		assert.NoError(t, channel.Send([][]byte{buffer[:len(buffer)/3], buffer[len(buffer)/3:]}, index%3 == 1))
		clear(buffer)
	}
	channel.CloseSend()
}

func receiveMessages(t *testing.T, channel *Channel, expected [][]byte, usesHandler bool) {
	checkMessage := func(message []byte) error {
		if len(expected) == 0 || !bytes.Equal(expected[0], message) {
			return errors.New("unexpected message")
		}
		expected = expected[1:]
		return nil
	}
	var err error
	if usesHandler {
		err = channel.ReceiveEach(checkMessage)
	}
	for err == nil {
		var message []byte
		if message, err = channel.Receive(); err == nil {
			err = checkMessage(message)
		}
	}
	assert.ErrorIs(t, err, io.EOF)
	assert.Empty(t, expected)
}

func TestChannelsAndHTTP2ShareAConnectionInOrder(t *testing.T) {
	forEachTransport(t, func(t *testing.T, client, server *testEnd) {
		var tasks sync.WaitGroup
		var heldCount atomic.Int64
		account := &testAccount{limitBytes: 2 * MaxMessageBytes}
		for id := range uint32(3) {
			clientChannel, serverChannel := openChannels(t, client, server, id, account)
			requests, responses := generateMessages(uint64(id)), generateMessages(uint64(id)+100)
			tasks.Go(func() { sendMessages(t, clientChannel, requests, &heldCount) })
			tasks.Go(func() { sendMessages(t, serverChannel, responses, &heldCount) })
			tasks.Go(func() { receiveMessages(t, serverChannel, requests, id != 0) })
			tasks.Go(func() { receiveMessages(t, clientChannel, responses, id != 1) })
		}
		var http2 []byte
		for index := range 200 {
			http2 = append(http2, encodeFrame(0, 1, messagePattern[:index*80])...)
		}
		for piece := range slices.Chunk(http2, 5003) {
			_, err := server.Write(piece)
			require.NoError(t, err)
		}
		tasks.Wait()
		waitUntil(t, func() bool { return heldCount.Load() == 0 && account.isEmpty() })
		require.NoError(t, server.socket.Close())
		<-client.isDone
		require.True(t, bytes.Equal(append(encodeFrame(typeSettings, 0, announcement), http2...), client.http2.Bytes()))
	})
}

func TestUnreadChannelCostsOnlyItsOwnCredit(t *testing.T) {
	forEachTransport(t, func(t *testing.T, client, server *testEnd) {
		account := &testAccount{}
		stalledClient, stalledServer := openChannels(t, client, server, 1, account)
		otherClient, otherServer := openChannels(t, client, server, 2, nil)
		const messageCount, messageBytes = WindowBytes>>10 + 128, 1<<10 - sizeBytes
		for range messageCount {
			require.NoError(t, stalledServer.Send([][]byte{messagePattern[:messageBytes]}, true))
		}
		waitUntil(t, func() bool { _, sendBytes := account.getBytes(); return sendBytes == 128<<10 })
		require.Equal(t, 128<<10, stalledServer.GetUnsentBytes())
		isWritable := make(chan struct{})
		require.False(t, stalledServer.NotifyWhenWritable(func() { close(isWritable) }))

		var handledCount atomic.Int32
		go func() { _ = stalledServer.ReceiveEach(func([]byte) error { handledCount.Add(1); return nil }) }()
		require.NoError(t, stalledClient.Send(nil, true))
		require.NoError(t, otherClient.Send(nil, true))
		_, err := otherServer.Receive()
		require.NoError(t, err)
		require.NoError(t, otherServer.Send(nil, true))
		_, err = otherClient.Receive()
		require.NoError(t, err)
		require.Zero(t, handledCount.Load(), "the server handled a request of a client that does not read")

		for range messageCount {
			_, err := stalledClient.Receive()
			require.NoError(t, err)
		}
		<-isWritable
		waitUntil(t, func() bool { return handledCount.Load() == 1 && account.isEmpty() })
	})
}

func TestSendToAPeerThatStopsReadingDoesNotBlock(t *testing.T) {
	clientSocket, serverSocket := openSockets(t)
	server, account := startEnd(t, Server, serverSocket, keepPlaintext), &testAccount{}
	_, err := clientSocket.Write(append(bytes.Clone(clientHandshake), encodeFrame(typeOpen, 1, encodeSize(WindowBytes))...))
	require.NoError(t, err)
	waitUntil(t, func() bool { return server.findChannel(1) != nil })
	require.NoError(t, serverSocket.(interface{ SetWriteBuffer(int) error }).SetWriteBuffer(16<<10))
	channel, err := server.AcceptChannel(1, account)
	require.NoError(t, err)
	for range 64 {
		require.NoError(t, channel.Send([][]byte{messagePattern[:50_000]}, true))
	}
	require.False(t, channel.IsWritable())
	_, sendBytes := account.getBytes()
	require.Greater(t, sendBytes, 2<<20)
	channel.Close(errTestEnded)
	require.ErrorIs(t, channel.Send(nil, true), errTestEnded)
	waitUntil(t, account.isEmpty)
}

func TestChannelsBeyondTheOpeningLimitWaitForTheirTurn(t *testing.T) {
	client, server := connectEnds(t, "plaintext")
	var channels []*Channel
	for id := range uint32(3 * maxOpeningCount) {
		channel, err := client.OpenChannel(id)
		require.NoError(t, err)
		require.NoError(t, channel.Send([][]byte{{byte(id)}}, true))
		channel.CloseSend()
		channels = append(channels, channel)
	}
	// The server refuses the streams of the first third.
	for _, channel := range channels[:maxOpeningCount] {
		channel.Close(errTestEnded)
	}
	for id := uint32(maxOpeningCount); id < 3*maxOpeningCount; id++ {
		channel, err := server.AcceptChannel(id, nil)
		require.NoError(t, err)
		receiveMessages(t, channel, [][]byte{{byte(id)}}, id%2 == 0)
		channel.Close(errTestEnded)
	}
	server.tableMutex.Lock()
	defer server.tableMutex.Unlock()
	require.Empty(t, server.channels)
}

func TestDrainSendsTheQueuedMessages(t *testing.T) {
	forEachTransport(t, func(t *testing.T, client, server *testEnd) {
		clientChannel, serverChannel := openChannels(t, client, server, 1, nil)
		for range 2 {
			require.NoError(t, serverChannel.Send([][]byte{messagePattern}, true))
		}
		go serverChannel.Drain(errTestEnded)
		for range 2 {
			message, err := clientChannel.Receive()
			require.NoError(t, err)
			require.True(t, bytes.Equal(messagePattern, message))
		}
		require.ErrorIs(t, serverChannel.Send(nil, true), errTestEnded)
	})
}

// failingSocket fails its writes, but not its reads, once isFailing is set.
type failingSocket struct {
	net.Conn
	isFailing atomic.Bool
}

func (s *failingSocket) Write(data []byte) (int, error) {
	if s.isFailing.Load() {
		return 0, syscall.ENOBUFS
	}
	return s.Conn.Write(data)
}

func TestFailedWriteEndsTheConnection(t *testing.T) {
	clientSocket, serverSocket := openSockets(t)
	failing := &failingSocket{Conn: clientSocket}
	client, server := startEnd(t, Client, failing, keepPlaintext), startEnd(t, Server, serverSocket, keepPlaintext)
	waitUntil(t, func() bool { return client.isFramed.Load() && server.isFramed.Load() })
	channel, _ := openChannels(t, client, server, 1, nil)
	failing.isFailing.Store(true)
	waitUntil(t, func() bool { return errors.Is(channel.Send(nil, true), syscall.ENOBUFS) })
	<-client.isDone
	require.Error(t, client.readErr)
}

func TestHandlerErrorEndsTheDelivery(t *testing.T) {
	client, server := connectEnds(t, "plaintext")
	clientChannel, serverChannel := openChannels(t, client, server, 1, nil)
	for range 3 {
		require.NoError(t, clientChannel.Send(nil, false))
	}
	clientChannel.CloseSend()
	callCount := 0
	require.ErrorIs(t, serverChannel.ReceiveEach(func([]byte) error { callCount++; return errOverloaded }), errOverloaded)
	require.Equal(t, 1, callCount)
}
