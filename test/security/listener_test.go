package security

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// startSoleNode returns a cluster of one node with TLS, which has descriptorLimit descriptors.
func startSoleNode(t *testing.T, descriptorLimit int, arguments ...string) (n *node, admin credential) {
	certificates := createAuthority(t)
	n, admin = newNode(t, append(formatFlags(certificates.getFiles(nodeHost)), arguments...)...), credential{files: certificates.getFiles("operator")}
	n.Argv = append([]string{"/bin/sh", "-c", "ulimit -n " + strconv.Itoa(descriptorLimit) + ` && exec "$@"`, "sh"}, n.Argv...)
	n.start(t, admin)
	requireCommand(t, append(formatFlags(admin.files), "cluster", "init", "--shards", "1", "--replicas", "1", "--endpoints", n.GRPCAddress)...)
	n.waitForPath(t, admin, "/readyz")
	return n, admin
}

func TestSilentConnectionsDoNotDelayAStop(t *testing.T) {
	t.Parallel()
	n, admin := startSoleNode(t, 1024)
	for _, address := range []string{n.GRPCAddress, n.HTTPAddress} {
		connection, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer connection.Close()
		config := admin.loadTLS(t)
		config.NextProtos = []string{http2.NextProtoTLS}
		// Its handshake also shows that the node has accepted the first connection.
		encrypted, err := tls.Dial("tcp", address, config)
		require.NoError(t, err)
		defer encrypted.Close()
	}
	startedAt := time.Now()
	require.NoError(t, n.process.Terminate())
	assert.Less(t, time.Since(startedAt), 10*time.Second, "a handshake's timeout is 20 s")
}

func TestProbesAndMetricsPassAtTheConnectionLimit(t *testing.T) {
	t.Parallel()
	const maxConnectionCount = 256 / 4
	n, admin := startSoleNode(t, 256)
	watchCount := 0
	for ; watchCount <= maxConnectionCount; watchCount++ {
		response, err := n.sendHTTP(t, admin, "GET", "/v1/watch", "")
		if err != nil {
			break
		}
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	require.Equal(t, maxConnectionCount, watchCount)
	for range maxConnectionCount {
		silent, err := net.Dial("tcp", n.HTTPAddress)
		require.NoError(t, err)
		defer silent.Close()
	}
	for _, path := range []string{"/livez", "/readyz", "/metrics"} {
		assert.NoError(t, n.callHTTP(t, admin, "GET", path, ""), path)
	}
}

func TestUnfinishedHTTP2HeadersBesideAStreamAreCharged(t *testing.T) {
	t.Parallel()
	const fieldCount, fieldBytes = 50, 16_000
	n, admin := startSoleNode(t, 1024)
	requireBudgetUse := func(minBytes, maxBytes float64) {
		waitUntil(t, func(collect *assert.CollectT) {
			match := regexp.MustCompile(`(?m)^rootdiff_client_memory_bytes (.+)`).FindStringSubmatch(n.fetchBody(t, admin, "/metrics"))
			usedBytes, err := strconv.ParseFloat(match[1], 64)
			assert.NoError(collect, err)
			assert.True(collect, minBytes <= usedBytes && usedBytes <= maxBytes, "the budget has %.0f bytes, expected %.0f to %.0f", usedBytes, minBytes, maxBytes)
		})
	}
	config := admin.loadTLS(t)
	config.NextProtos = []string{http2.NextProtoTLS}
	connection, err := tls.Dial("tcp", n.HTTPAddress, config)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(connection, connection)
	require.NoError(t, framer.WriteSettings())
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encodeFields := func(fields ...string) []byte {
		block.Reset()
		for index := 0; index < len(fields); index += 2 {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: fields[index], Value: fields[index+1]}))
		}
		return block.Bytes()
	}
	writeRequest := func(streamID uint32, path string, isFinished bool) {
		fragment := encodeFields(":method", "GET", ":scheme", "https", ":authority", nodeHost, ":path", path)
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragment, EndStream: true, EndHeaders: isFinished}))
	}
	waitForData := func(streamID uint32) {
		for {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			if header := frame.Header(); header.Type == http2.FrameData && header.StreamID == streamID {
				return
			}
		}
	}
	writeUnfinishedRequest := func(streamID uint32) {
		writeRequest(streamID, "/livez", false)
		for range fieldCount {
			require.NoError(t, framer.WriteContinuation(streamID, false, encodeFields("padding", strings.Repeat("p", fieldBytes))))
		}
		requireBudgetUse(fieldCount*fieldBytes, 10*fieldCount*fieldBytes)
	}

	writeRequest(1, "/v1/watch", true)
	waitForData(1)
	writeUnfinishedRequest(3)
	require.NoError(t, framer.WriteContinuation(3, true, nil))
	waitForData(3)
	requireBudgetUse(0, 100_000)
	writeUnfinishedRequest(5)
	require.NoError(t, connection.Close())
	requireBudgetUse(0, 0)
}
