package security

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
)

func TestUnsafeConfigurationIsRefused(t *testing.T) {
	t.Parallel()
	own, other := createAuthority(t), createAuthority(t)
	requireCommand(t, "cert", "create-node", "a1.example.com", "--dir", string(own))
	foreignFiles := other.getFiles(nodeHost)
	foreignFiles.Authority = own.getFiles("").Authority
	// A node that passes the check fails to create this directory, before it opens a listener.
	unusableDirectory := filepath.Join(os.DevNull, "data")
	for _, c := range []struct {
		arguments        []string
		expectedExitCode int
		expectedMessage  string
	}{
		{[]string{"--listen", "0.0.0.0:7400", "--advertise", "127.0.0.1:7400"}, 2, "0.0.0.0:7400, beyond loopback"},
		{[]string{"--listen", ":7400", "--advertise", "127.0.0.1:7400"}, 2, "beyond loopback"},
		{[]string{"--listen", "[::]:7400", "--advertise", "127.0.0.1:7400"}, 2, "beyond loopback"},
		{[]string{"--listen", "192.0.2.1:7400"}, 2, "beyond loopback"},
		{[]string{"--http-listen", ":7401"}, 2, ":7401, beyond loopback"},
		{[]string{"--allow-origin", "*"}, 2, "expected SCHEME://HOST"},
		{[]string{"--listen", "192.0.2.1:7400", "--insecure"}, 1, "not a directory"},
		{append(formatFlags(own.getFiles(nodeHost)), "--listen", "192.0.2.1:7400"), 1, "not a directory"},
	} {
		output, exitCode := runCommand(t, append([]string{"serve", "--data-dir", unusableDirectory}, c.arguments...)...)
		assert.Equal(t, c.expectedExitCode, exitCode, c.arguments)
		assert.Contains(t, output, c.expectedMessage)
	}
	for expectedMessage, files := range map[string]certificate.Files{
		"needs all of":             own.getFiles(""),
		`expected "rootdiff-node"`: own.getFiles("operator"),
		"unknown authority":        foreignFiles,
		"for 127.0.0.1":            own.getFiles("a1.example.com"),
	} {
		output, exitCode := runCommand(t, newNode(t, formatFlags(files)...).Argv[1:]...)
		assert.Equal(t, 2, exitCode, output)
		assert.Contains(t, output, expectedMessage)
	}
}

func TestOtherOriginsAndHostsAreRefused(t *testing.T) {
	t.Parallel()
	const allowedOrigin, otherOrigin = "https://docks.example.com", "https://other.example.com"
	var plaintext credential
	n := newNode(t, "--allow-origin", allowedOrigin)
	n.start(t, plaintext)
	requireCommand(t, "cluster", "init", "--shards", "1", "--replicas", "1", "--endpoints", n.GRPCAddress)
	require.NoError(t, n.callHTTP(t, plaintext, "PUT", "/v1/kv/a", "original"))

	for _, headers := range [][]string{
		{"Origin", otherOrigin}, {"Origin", "null"}, {"Origin", allowedOrigin + ".example.org"}, {"Origin", "http://127.0.0.1:1"},
		{"Sec-Fetch-Site", "cross-site"}, {"Sec-Fetch-Site", "same-site"},
		{"Host", "other.example.com"}, {"Host", "127.0.0.1.example.com"}, {"Host", "other.example.com", "Origin", allowedOrigin},
		{"Host", "other.example.com", "Origin", "http://other.example.com", "Sec-Fetch-Site", "same-origin"},
	} {
		for _, request := range [][2]string{{"GET", "/v1/kv/a"}, {"PUT", "/v1/kv/a"}, {"OPTIONS", "/v1/kv/a"}, {"POST", "/v1/batch"}, {"GET", "/v1/watch"}, {"GET", "/metrics"}, {"GET", "/debug/pprof/heap"}} {
			assert.Equal(t, apierror.PermissionDenied, getCode(n.callHTTP(t, plaintext, request[0], request[1], "", headers...)), "%v %v", request, headers)
		}
	}
	assert.Equal(t, "original", n.fetchBody(t, plaintext, "/v1/kv/a"))
	for _, headers := range [][]string{{"Origin", "http://" + n.HTTPAddress}, {"Sec-Fetch-Site", "none"}, {"Host", "localhost:7401"}, {"Host", "[::1]"}} {
		assert.NoError(t, n.callHTTP(t, plaintext, "GET", "/v1/kv/a", "", headers...), headers)
	}
	for method, expectedStatus := range map[string]int{"OPTIONS": http.StatusNoContent, "GET": http.StatusOK} {
		response, err := n.sendHTTP(t, plaintext, method, "/v1/kv/a", "", "Origin", allowedOrigin, "Sec-Fetch-Site", "cross-site")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, expectedStatus, response.StatusCode)
		assert.Equal(t, allowedOrigin, response.Header.Get("Access-Control-Allow-Origin"))
	}

	insecure := newNode(t, "--insecure")
	insecure.start(t, plaintext)
	assert.NoError(t, insecure.callHTTP(t, plaintext, "GET", "/livez", "", "Host", "a1.example.com"))
	assert.Equal(t, apierror.PermissionDenied, getCode(insecure.callHTTP(t, plaintext, "GET", "/livez", "", "Origin", otherOrigin)))
}

// readExpiry returns the expiry that the node's metrics report.
func (n *node) readExpiry(t *testing.T, sender credential) time.Time {
	match := regexp.MustCompile(`(?m)^rootdiff_certificate_expiry_timestamp_seconds (.+)`).FindStringSubmatch(n.fetchBody(t, sender, "/metrics"))
	require.NotNil(t, match)
	seconds, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	return time.Unix(int64(seconds), 0)
}

// TestCertificatesAndAuthorityReload follows the CA replacement of docs/security.md.
func TestCertificatesAndAuthorityReload(t *testing.T) {
	t.Parallel()
	c, next := startCluster(t), createAuthority(t, "--lifetime", "100h")
	installed, nextNode, nextAdmin := c.getFiles(nodeHost), next.getFiles(nodeHost), credential{files: next.getFiles("operator")}
	previousAuthority := filepath.Join(t.TempDir(), "previous.crt")
	replaceFile(t, previousAuthority, installed.Authority)
	previousAdmin, nextAdminTrustingPrevious := c.admin, nextAdmin
	previousAdmin.files.Authority, nextAdminTrustingPrevious.files.Authority = nextNode.Authority, previousAuthority

	assert.Error(t, c.nodes[0].callHTTP(t, nextAdminTrustingPrevious, "GET", "/v1/shards", ""))
	assert.Error(t, c.nodes[0].callHTTP(t, credential{}, "GET", "/v1/shards", ""))
	for _, sender := range []credential{nextAdminTrustingPrevious, {}} {
		_, err := v1.NewAdminClient(c.nodes[0].dial(t, sender)).Status(newContext(t), &v1.StatusRequest{})
		assert.Error(t, err)
	}

	for expectedHint, files := range map[string]certificate.Files{"pass --cacert": {}, "Check --cacert": nextAdmin.files} {
		output, _ := runCommand(t, append(formatFlags(files), "status", "--endpoints", c.nodes[0].GRPCAddress)...)
		assert.Contains(t, output, expectedHint)
	}

	// A certificate that is installed before its CA is not used.
	replaceFile(t, installed.Certificate, nextNode.Certificate)
	replaceFile(t, installed.Key, nextNode.Key)
	waitUntil(t, func(collect *assert.CollectT) {
		assert.Contains(collect, c.nodes[0].ReadLogTail(), "cannot reload certificates")
	})
	assert.Greater(t, time.Until(c.nodes[0].readExpiry(t, c.admin)), 1000*time.Hour)

	replaceFile(t, installed.Authority, previousAuthority, nextNode.Authority)
	for _, n := range c.nodes {
		n.waitForPath(t, nextAdmin, "/v1/shards")
		assert.NoError(t, n.callHTTP(t, previousAdmin, "GET", "/v1/shards", ""))
		assert.WithinDuration(t, time.Now().Add(100*time.Hour), n.readExpiry(t, nextAdmin), time.Hour)
	}
	previousWatch := c.nodes[0].openWatch(t, previousAdmin)
	replaceFile(t, installed.Authority, nextNode.Authority)
	assert.Equal(t, apierror.Unavailable, getCode(readUntilError(previousWatch)))
	for _, n := range c.nodes {
		waitUntil(t, func(collect *assert.CollectT) {
			assert.Error(collect, n.callHTTP(t, previousAdmin, "GET", "/v1/shards", ""))
		})
	}

	// A restarted node knows only the new CA. Without the third node, it is part of every quorum.
	c.nodes[2].process.Kill()
	c.nodes[1].process.Kill()
	c.nodes[1].start(t, nextAdmin)
	_, err := c.nodes[1].newClient(t, nextAdmin).Put(newContext(t), []byte("a"), []byte("b"))
	require.NoError(t, err)
}

func TestTokensWithoutMetadataLeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	known, revoked := c.createToken(t, "known", "read"), c.createToken(t, "revoked", "read")
	c.runAsAdmin(t, "token", "revoke", "revoked", "--force")
	isolated := c.nodes[2]
	readCodes := func(n *node, sender credential) [2]apierror.Code {
		_, err := v1.NewReplicaClient(n.dial(t, sender)).GetTopology(newContext(t), &v1.GetTopologyRequest{})
		return [2]apierror.Code{getCode(err), getCode(n.callHTTP(t, sender, "GET", "/metrics", ""))}
	}
	waitForCode := func(sender credential, expected apierror.Code) {
		t.Helper()
		waitUntil(t, func(collect *assert.CollectT) {
			assert.Equal(collect, [2]apierror.Code{expected, expected}, readCodes(isolated, sender))
		})
	}
	unavailable := [2]apierror.Code{apierror.Unavailable, apierror.Unavailable}

	outsider := newNode(t, formatFlags(c.getFiles(nodeHost))...)
	outsider.start(t, c.anonymous)
	assert.Equal(t, unavailable, readCodes(outsider, known))
	assert.Equal(t, [2]apierror.Code{apierror.Unauthenticated, apierror.Unauthenticated}, readCodes(outsider, c.anonymous))

	// The node misses one creation and one revocation, and restarts alone.
	missedRevocation := c.createToken(t, "missed-revocation", "read")
	isolated.process.Kill()
	waitUntil(t, func(collect *assert.CollectT) {
		_, err := v1.NewAdminClient(c.nodes[0].dial(t, c.admin)).ListTokens(newContext(t), &v1.ListTokensRequest{})
		assert.NoError(collect, err)
	})
	missedCreation := c.createToken(t, "missed-creation", "read")
	for range 2 {
		output, exitCode := runCommand(t, append(formatFlags(c.admin.files), "token", "revoke", "missed-revocation", "--force", "--endpoints", c.nodes[0].GRPCAddress, "--timeout", "30s")...)
		assert.Equal(t, 7, exitCode)
		assert.Contains(t, output, "have not confirmed")
	}
	c.nodes[0].process.Kill()
	c.nodes[1].process.Kill()
	isolated.start(t, c.anonymous)
	waitForCode(c.admin, "") // The node answers /livez before it has opened its data.
	for _, sender := range []credential{known, missedRevocation} {
		assert.Equal(t, [2]apierror.Code{apierror.Unavailable, ""}, readCodes(isolated, sender), "only metrics are served")
	}
	assert.Equal(t, [2]apierror.Code{}, readCodes(isolated, c.admin))
	assert.Equal(t, unavailable, readCodes(isolated, missedCreation))
	assert.Equal(t, unavailable, readCodes(isolated, revoked))

	c.nodes[0].start(t, c.anonymous)
	c.nodes[1].start(t, c.anonymous)
	waitForCode(missedCreation, "")
	waitForCode(missedRevocation, apierror.Unauthenticated)
}

func TestIsolatedNodeEndsStreamsOfTokens(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	reader := c.createToken(t, "reader", "read")
	stream := c.nodes[2].openWatch(t, reader)
	c.nodes[0].process.Kill()
	c.nodes[1].process.Kill()
	err := readUntilError(stream)
	assert.Equal(t, apierror.Unavailable, getCode(err))
	assert.ErrorContains(t, err, "reaches no other node")
	assert.ErrorContains(t, c.nodes[2].callHTTP(t, reader, "GET", "/v1/shards/0/diff", ""), "reaches no other node")
}

// openWatch returns a stream on a new connection, once it has delivered a message.
func (n *node) openWatch(t *testing.T, sender credential) v1.Store_WatchClient {
	stream, err := v1.NewStoreClient(n.dial(t, sender)).Watch(t.Context(), &v1.WatchRequest{})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)
	return stream
}

// readUntilError returns nil if the stream is still open after waitTimeout.
func readUntilError(stream v1.Store_WatchClient) (err error) {
	for deadline := time.Now().Add(waitTimeout); err == nil && time.Now().Before(deadline); {
		_, err = stream.Recv()
	}
	return err
}

func TestStalledCertificateFileBlocksNoRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	path := c.getFiles(nodeHost).Certificate
	require.NoError(t, syscall.Mkfifo(path+".fifo", 0o600))
	require.NoError(t, os.Rename(path+".fifo", path))
	// The open returns once a node is reloading, whose read then blocks.
	fifo, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer fifo.Close()
	for _, n := range c.nodes {
		_, err := n.newClient(t, c.admin).Put(newContext(t), []byte("a"), []byte("b"))
		require.NoError(t, err)
		require.NoError(t, n.callHTTP(t, c.admin, "GET", "/v1/shards", ""))
	}
}
