// Package security tests authentication, authorization and the listeners' guards on real nodes.
package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 25 * time.Millisecond
	nodeHost     = "127.0.0.1"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func waitUntil(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, waitTimeout, pollInterval)
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// getCode returns the code of err, or "" for nil.
func getCode(err error) apierror.Code {
	if err == nil {
		return ""
	}
	return apierror.Convert(err).Code
}

// runCommand runs rootdiff and returns its standard output, or after a failure its standard error.
func runCommand(t *testing.T, arguments ...string) (output string, exitCode int) {
	t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(newContext(t), clustertest.GetBinary(t), arguments...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		return stderr.String(), exitError.ExitCode()
	}
	require.NoError(t, err)
	return strings.TrimSpace(string(stdout)), 0
}

func requireCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, exitCode := runCommand(t, arguments...)
	require.Zero(t, exitCode, "%v: %s", arguments, output)
	return output
}

// authority is a directory with a CA, a certificate for every node, and an administrator's.
type authority string

func createAuthority(t *testing.T, nodeArguments ...string) authority {
	directory := t.TempDir()
	requireCommand(t, "cert", "create-ca", "--dir", directory)
	requireCommand(t, append([]string{"cert", "create-node", nodeHost, "--dir", directory}, nodeArguments...)...)
	requireCommand(t, "cert", "create-admin", "operator", "--dir", directory)
	return authority(directory)
}

// getFiles returns the CA, and the certificate of name unless that is empty.
func (a authority) getFiles(name string) (files certificate.Files) {
	files.Authority, _ = certificate.GetPaths(string(a), certificate.AuthorityName)
	if name != "" {
		files.Certificate, files.Key = certificate.GetPaths(string(a), name)
	}
	return files
}

func formatFlags(files certificate.Files) []string {
	return []string{"--cacert", files.Authority, "--cert", files.Certificate, "--key", files.Key}
}

// credential is what a client presents. The zero value uses plaintext.
type credential struct {
	files certificate.Files
	token string
}

func (c credential) loadTLS(t *testing.T) *tls.Config {
	if c.files.IsEmpty() {
		return nil
	}
	config, err := c.files.Load()
	require.NoError(t, err)
	if len(config.Certificates) > 0 {
		// The default would withhold a certificate whose CA the server does not list.
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &config.Certificates[0], nil }
	}
	return config
}

type node struct {
	localcluster.Node
	process *localcluster.Process
}

func reserveAddress(t *testing.T) string {
	port, reservation, err := localcluster.ReservePort()
	require.NoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	return localcluster.FormatAddress(port)
}

// newNode returns a node on loopback that has not been started.
func newNode(t *testing.T, arguments ...string) *node {
	directory := t.TempDir()
	n := &node{Node: localcluster.Node{GRPCAddress: reserveAddress(t), HTTPAddress: reserveAddress(t), LogPath: filepath.Join(directory, "log")}}
	n.Argv = append([]string{clustertest.GetBinary(t), "serve", "--listen", n.GRPCAddress, "--http-listen", n.HTTPAddress,
		"--data-dir", filepath.Join(directory, "data"), "--marker-dir", filepath.Join(directory, "marker")}, arguments...)
	t.Cleanup(func() {
		if n.process.Kill(); t.Failed() {
			t.Logf("end of the log of %s:\n%s", n.GRPCAddress, n.ReadLogTail())
		}
	})
	return n
}

// start returns once the node answers /livez to sender.
func (n *node) start(t *testing.T, sender credential) {
	var err error
	n.process, err = localcluster.StartProcess(n.Argv, []string{"GOMAXPROCS=2"}, n.LogPath, func(err error) { t.Errorf("%s exited: %v", n.GRPCAddress, err) })
	require.NoError(t, err)
	n.waitForPath(t, sender, "/livez")
}

func (n *node) waitForPath(t *testing.T, sender credential, path string) {
	t.Helper()
	waitUntil(t, func(collect *assert.CollectT) { assert.NoError(collect, n.callHTTP(t, sender, "GET", path, "")) })
}

func (n *node) dial(t *testing.T, sender credential) *grpc.ClientConn {
	options := rpc.NewDialOptions()
	if config := sender.loadTLS(t); config != nil {
		options = append(options, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	}
	if sender.token != "" {
		options = append(options, grpc.WithPerRPCCredentials(rpc.NewTokenCredentials(sender.token)))
	}
	return n.dialWithOptions(t, options)
}

// dialFramed is dial for streams that use frames, as the Go client's do.
func (n *node) dialFramed(t *testing.T, sender credential) *grpc.ClientConn {
	return n.dialWithOptions(t, rpc.NewFramedDialOptions(rpc.WithCredentials(credentials.NewTLS(sender.loadTLS(t))), grpc.WithPerRPCCredentials(rpc.NewTokenCredentials(sender.token))))
}

func (n *node) dialWithOptions(t *testing.T, options []grpc.DialOption) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+n.GRPCAddress, options...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (n *node) newClient(t *testing.T, sender credential) *client.Client {
	store, err := client.New(client.Config{Endpoints: []string{n.GRPCAddress}, TLS: sender.loadTLS(t), Token: sender.token, Timeout: waitTimeout})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

// sendHTTP sends a request on a new connection. headers alternates names and values.
func (n *node) sendHTTP(t *testing.T, sender credential, method, path, body string, headers ...string) (*http.Response, error) {
	transport, scheme := &http.Transport{TLSClientConfig: sender.loadTLS(t), DisableKeepAlives: true, ForceAttemptHTTP2: true}, "https://"
	if sender.files.IsEmpty() {
		scheme = "http://"
	}
	request, err := http.NewRequestWithContext(newContext(t), method, scheme+n.HTTPAddress+path, strings.NewReader(body))
	require.NoError(t, err)
	if sender.token != "" {
		request.Header.Set("Authorization", "Bearer "+sender.token)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	return transport.RoundTrip(request)
}

// callHTTP returns the error that the response's status and body state.
func (n *node) callHTTP(t *testing.T, sender credential, method, path, body string, headers ...string) error {
	response, err := n.sendHTTP(t, sender, method, path, body, headers...)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK && path == "/v1/write-many" {
		var body struct{ Results []apierror.Error }
		require.NoError(t, json.NewDecoder(response.Body).Decode(&body))
		if last := &body.Results[len(body.Results)-1]; last.Code != "" {
			return last
		}
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return nil
	}
	failure := &apierror.Error{}
	if method == http.MethodHead {
		failure.Code = map[int]apierror.Code{401: apierror.Unauthenticated, 403: apierror.PermissionDenied}[response.StatusCode]
	} else if err := json.NewDecoder(response.Body).Decode(failure); err != nil {
		return fmt.Errorf("status %s: %w", response.Status, err)
	}
	if failure.HTTPStatus() != response.StatusCode {
		return fmt.Errorf("status %s with code %q", response.Status, string(failure.Code))
	}
	return failure
}

func (n *node) fetchBody(t *testing.T, sender credential, path string) string {
	response, err := n.sendHTTP(t, sender, "GET", path, "")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, string(body))
	return string(body)
}

// cluster has three nodes with TLS and one shard, so that every prefix shares a tree with the others.
type cluster struct {
	authority
	nodes            []*node
	admin, anonymous credential
}

func startCluster(t *testing.T) *cluster {
	c := &cluster{authority: createAuthority(t)}
	c.admin, c.anonymous = credential{files: c.getFiles("operator")}, credential{files: c.getFiles("")}
	for range 3 {
		c.nodes = append(c.nodes, newNode(t, formatFlags(c.getFiles(nodeHost))...))
	}
	for _, n := range c.nodes {
		n.Argv = append(n.Argv, "--join", c.nodes[0].GRPCAddress)
		n.start(t, c.anonymous)
	}
	c.runAsAdmin(t, "cluster", "init", "--shards", "1")
	for _, n := range c.nodes {
		n.waitForPath(t, c.anonymous, "/readyz")
	}
	c.runAsAdmin(t, "node", "safe-to-stop", "1", "--wait", "1m")
	return c
}

func (c *cluster) runAsAdmin(t *testing.T, arguments ...string) string {
	t.Helper()
	return requireCommand(t, append(append(arguments, formatFlags(c.admin.files)...), "--endpoints", c.nodes[0].GRPCAddress, "--timeout", "30s")...)
}

// createToken returns a token that may also act as the consumer "billing".
func (c *cluster) createToken(t *testing.T, name, rights string, prefixes ...string) credential {
	arguments := []string{"token", "create", name, "--rights", rights, "--consumer", "billing"}
	for _, prefix := range prefixes {
		arguments = append(arguments, "--prefix", prefix)
	}
	return credential{c.anonymous.files, c.runAsAdmin(t, arguments...)}
}

// replaceFile atomically makes path the concatenation of sourcePaths.
func replaceFile(t *testing.T, path string, sourcePaths ...string) {
	var content []byte
	for _, sourcePath := range sourcePaths {
		data, err := os.ReadFile(sourcePath)
		require.NoError(t, err)
		content = append(content, data...)
	}
	require.NoError(t, os.WriteFile(path+".new", content, 0o600))
	require.NoError(t, os.Rename(path+".new", path))
}
