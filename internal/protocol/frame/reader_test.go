package frame

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func encodeOpen(id uint32) []byte { return encodeFrame(typeOpen, id, encodeSize(WindowBytes)) }

func TestViolationEndsTheConnection(t *testing.T) {
	var manyOpens []byte
	for id := range uint32(maxOpeningCount + 1) {
		manyOpens = append(manyOpens, encodeOpen(id)...)
	}
	for name, data := range map[string][]byte{
		"OversizedFrame":     appendHeader(nil, header{payloadBytes: batchBytes + 1, frameType: typeData}),
		"ShortControlFrame":  encodeFrame(typeCredit, 1, []byte{1}),
		"RepeatedOpen":       slices.Concat(encodeOpen(1), encodeOpen(1)),
		"ManyOpens":          manyOpens,
		"DataBeyondCredit":   slices.Concat(encodeOpen(1), encodeFrame(typeData, 1, make([]byte, earlyBytes+1))),
		"CreditBeyondWindow": slices.Concat(encodeOpen(1), encodeFrame(typeCredit, 1, encodeSize(1))),
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorIs(t, newDetachedServer(t).reader.parseBytes(data), ErrMalformed)
		})
	}
}

func TestPeerWithoutTheProtocolGetsItsBytesUnchanged(t *testing.T) {
	for _, data := range [][]byte{slices.Concat(clientPreface, emptySettings, encodeOpen(1)), bytes.Repeat([]byte("GET / HTTP/1.1\r\n"), 5)} {
		connection, err := NewConnection(Server, discardingSocket{}, keepPlaintext)
		require.NoError(t, err)
		for index := range data {
			require.NoError(t, connection.reader.parseBytes(data[index:index+1]))
			require.Equal(t, data[:index+1], connection.reader.http2)
		}
		require.False(t, connection.isFramed.Load())
	}
}

func TestMessageIsReservedBeforeItsBytesArrive(t *testing.T) {
	for name, test := range map[string]struct {
		size          uint32
		reservedBytes int
		err           error
	}{
		"Small": {size: 1000}, "Large": {size: 1 << 20, reservedBytes: 1<<20 + messageOverheadBytes},
		"Refused": {size: 3 << 20, err: errOverloaded}, "Oversized": {size: MaxMessageBytes + 1, err: &SizeError{MaxMessageBytes + 1}},
	} {
		t.Run(name, func(t *testing.T) {
			connection, account := newDetachedServer(t), &testAccount{limitBytes: 2 << 20}
			require.NoError(t, connection.reader.parseBytes(slices.Concat(encodeOpen(1), encodeFrame(typeData, 1, encodeSize(test.size)))))
			require.Zero(t, connection.findChannel(1).heldBytes, "memory was allocated before the stream was authenticated")
			channel, err := connection.AcceptChannel(1, account)
			require.NoError(t, err)
			reservedBytes, _ := account.getBytes()
			require.Equal(t, test.reservedBytes, reservedBytes)
			require.Equal(t, test.err, channel.receiveErr)
			channel.Close(errTestEnded)
			require.True(t, account.isEmpty())
		})
	}
}

func TestManyEmptyMessagesAreReserved(t *testing.T) {
	connection := newDetachedServer(t)
	channel, err := connection.AcceptChannel(1, &testAccount{limitBytes: 1 << 20})
	require.NoError(t, err)
	require.NoError(t, connection.reader.parseBytes(slices.Concat(encodeOpen(1), encodeFrame(typeData, 1, make([]byte, batchBytes)))))
	require.ErrorIs(t, channel.receiveErr, errOverloaded)
}

func TestNoFrameIsInsertedIntoAHeaderBlock(t *testing.T) {
	data, continuation := encodeFrame(0, 1, []byte("data")), encodeFrame(typeContinuation, 3, []byte("rest"))
	continuation[4] = flagEndHeaders
	all := slices.Concat(data, encodeFrame(typeHeaders, 3, []byte("first")), continuation)
	for length := len(data); length < len(all); length++ {
		require.Equal(t, len(data), findLastBoundary(all[:length]))
	}
	require.Equal(t, len(all), findLastBoundary(all))
}

type parseResult struct {
	http2        []byte
	messages     [][]byte
	isMalformed  bool
	receiveError error
}

// parseInPieces passes data to a server that has accepted channel 1, and checks the bounds on its memory.
func parseInPieces(t *testing.T, data []byte, pieceBytes int) (result parseResult) {
	connection, account := newDetachedServer(t), &testAccount{limitBytes: 1 << 20}
	channel, err := connection.AcceptChannel(1, account)
	require.NoError(t, err)
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := connection.reader.parseBytes(piece); err != nil {
			require.ErrorIs(t, err, ErrMalformed)
			result.isMalformed = true
			break
		}
	}
	require.LessOrEqual(t, len(connection.channels), 1+maxOpeningCount)
	for _, other := range connection.channels {
		reservedBytes, _ := account.getBytes()
		require.LessOrEqual(t, len(other.early), earlyBytes)
		require.LessOrEqual(t, other.heldBytes, reservedBytes+maxUnreservedBytes)
	}
	channel.Finish(io.ErrUnexpectedEOF)
	result.receiveError = channel.ReceiveEach(func(message []byte) error {
		result.messages = append(result.messages, bytes.Clone(message))
		return nil
	})
	require.True(t, account.isEmpty())
	require.Zero(t, channel.heldBytes)
	result.http2 = connection.reader.http2
	return result
}

// FuzzReader checks that no input panics or escapes the bounds, and that the division into reads does not matter.
func FuzzReader(f *testing.F) {
	f.Add(slices.Concat(encodeOpen(1), encodeFrame(typeData, 1, encodeSize(5), []byte("ab")), encodeFrame(0, 1, []byte("data")),
		encodeFrame(typeData, 1, []byte("cde"), encodeSize(0), encodeSize(endMarker)), encodeFrame(typeCredit, 1, encodeSize(0))), uint8(0))
	f.Add(slices.Concat(encodeOpen(2), encodeFrame(typeData, 2, encodeSize(1<<20)), encodeFrame(typeClose, 2, encodeSize(0))), uint8(6))
	f.Add(slices.Concat(encodeOpen(1), encodeFrame(typeData, 1, encodeSize(100_000), []byte("part"))), uint8(12))
	f.Fuzz(func(t *testing.T, data []byte, pieceSize uint8) {
		require.Equal(t, parseInPieces(t, data, len(data)+1), parseInPieces(t, data, int(pieceSize)+1))
	})
}
