package security

import (
	"bytes"
	"crypto/tls"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func TestHeadersOfAnUnreadHTTP2RefusalAreCharged(t *testing.T) {
	t.Parallel()
	const paddingBytes, frameBytes = 500_000, 16 << 10
	certificates := createAuthority(t)
	n, admin := newNode(t, formatFlags(certificates.getFiles(nodeHost))...), credential{files: certificates.getFiles("operator")}
	n.start(t, admin)
	requireCommand(t, append(formatFlags(admin.files), "cluster", "init", "--shards", "1", "--replicas", "1", "--endpoints", n.GRPCAddress)...)
	n.waitForPath(t, admin, "/readyz")
	config := credential{files: certificates.getFiles("")}.loadTLS(t)
	config.NextProtos = []string{http2.NextProtoTLS}
	connection, err := tls.Dial("tcp", n.HTTPAddress, config)
	require.NoError(t, err)
	defer connection.Close()

	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{{":method", "GET"}, {":scheme", "https"}, {":authority", nodeHost}, {":path", "/v1/shards"}, {"padding", strings.Repeat("p", paddingBytes)}} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(connection, connection)
	require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, EndStream: true}))
	for fragment := range slices.Chunk(block.Bytes(), frameBytes) {
		require.NoError(t, framer.WriteContinuation(1, false, fragment))
	}
	require.NoError(t, framer.WriteContinuation(1, true, nil))
	for isAnswered := false; !isAnswered; {
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		isAnswered = frame.Header().Type == http2.FrameHeaders
	}
	waitUntil(t, func(collect *assert.CollectT) {
		match := regexp.MustCompile(`(?m)^rootdiff_stalled_response_bytes (.+)`).FindStringSubmatch(n.fetchBody(t, admin, "/metrics"))
		stalledBytes, err := strconv.ParseFloat(match[1], 64)
		assert.NoError(collect, err)
		assert.InDelta(collect, 1.5*paddingBytes, stalledBytes, 0.5*paddingBytes)
	})
}
