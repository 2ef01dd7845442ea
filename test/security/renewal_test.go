package security

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// runningConsumer is a client with a Follow that has no deadline.
type runningConsumer struct {
	*client.Client
	keys   chan string
	result chan error
}

func (c *cluster) startConsumer(t *testing.T, config client.Config, options client.FollowOptions) *runningConsumer {
	config.Endpoints, config.Timeout = []string{c.nodes[0].GRPCAddress}, waitTimeout
	store, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	r := &runningConsumer{store, make(chan string, 100), make(chan error, 1)}
	go func() {
		r.result <- store.Follow(t.Context(), options, func(_ context.Context, batch *client.Batch) error {
			for _, change := range batch.Changes {
				r.keys <- string(change.Key)
			}
			return nil
		})
	}()
	r.requireDelivery(t)
	return r
}

// requireDelivery writes a new key, and waits until Follow has it.
func (r *runningConsumer) requireDelivery(t *testing.T) {
	t.Helper()
	expected := rand.Text()
	_, err := r.Put(newContext(t), []byte(expected), nil)
	require.NoError(t, err)
	for actual, timeout := "", time.After(waitTimeout); actual != expected; {
		select {
		case actual = <-r.keys:
		case err := <-r.result:
			t.Fatalf("Follow ended: %v", err)
		case <-timeout:
			t.Fatalf("key %s was not delivered", expected)
		}
	}
}

func (r *runningConsumer) requireRefusal(t *testing.T, expectedCause string) {
	t.Helper()
	select {
	case err := <-r.result:
		require.ErrorIs(t, err, client.ErrUnauthenticated)
		require.ErrorContains(t, err, expectedCause)
	case <-time.After(waitTimeout):
		t.Fatal("Follow did not end")
	}
}

func TestRunningClientUsesARenewedCertificateOrEndsWithTheCause(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, name := range []string{"indexer", "renewed"} {
		requireCommand(t, "cert", "create-admin", name, "--dir", string(c.authority))
	}
	files, renewed := c.getFiles("indexer"), c.getFiles("renewed")
	staleTLS, err := files.Load()
	require.NoError(t, err)
	renewing := c.startConsumer(t, client.Config{TLSFiles: files}, client.FollowOptions{})
	stale := []*runningConsumer{c.startConsumer(t, client.Config{TLS: staleTLS}, client.FollowOptions{}), c.startConsumer(t, client.Config{TLS: staleTLS}, client.FollowOptions{Group: "search"})}
	previous, _ := certificate.GetPaths(string(c.authority), "previous")
	replaceFile(t, previous, files.Certificate)
	replaceFile(t, files.Certificate, renewed.Certificate)
	replaceFile(t, files.Key, renewed.Key)
	c.revokeCertificate(t, "previous")
	for _, consumer := range stale {
		consumer.requireRefusal(t, "certificate")
	}
	renewing.requireDelivery(t)
}

func TestRunningClientUsesAReplacedTokenFile(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t), filepath.Join(t.TempDir(), "token")
	first, second := c.createToken(t, "first", "read,write"), c.createToken(t, "second", "read,write")
	for _, n := range c.nodes {
		n.waitForPath(t, second, "/metrics")
	}
	require.NoError(t, os.WriteFile(path, []byte(first.token+"\n"), 0o600))
	config := client.Config{TLSFiles: c.anonymous.files, TokenFile: path}
	consumers := []*runningConsumer{c.startConsumer(t, config, client.FollowOptions{}), c.startConsumer(t, config, client.FollowOptions{Group: "billing"})}
	stale := c.startConsumer(t, client.Config{TLSFiles: c.anonymous.files, Token: first.token}, client.FollowOptions{})
	require.NoError(t, os.WriteFile(path, []byte(second.token+"\n"), 0o600))
	c.runAsAdmin(t, "token", "revoke", "first", "--force", "--wait", "1m")
	stale.requireRefusal(t, "revoked")
	time.Sleep(time.Second) // A node looks up the token of each stream that often.
	for _, consumer := range consumers {
		consumer.requireDelivery(t)
	}
	c.runAsAdmin(t, "token", "revoke", "second", "--force", "--wait", "1m")
	for _, consumer := range consumers {
		consumer.requireRefusal(t, "revoked")
	}
}

func TestRunningClientFollowsAReplacedAuthority(t *testing.T) {
	t.Parallel()
	c, next := startCluster(t), createAuthority(t)
	sender, installed, nextNode := c.createToken(t, "indexer", "read,write"), c.getFiles(nodeHost), next.getFiles(nodeHost)
	previous := filepath.Join(t.TempDir(), "previous.crt")
	replaceFile(t, previous, installed.Authority)
	for _, n := range c.nodes {
		n.waitForPath(t, sender, "/metrics")
	}
	renewing := c.startConsumer(t, client.Config{TLSFiles: sender.files, Token: sender.token}, client.FollowOptions{})
	stale := c.startConsumer(t, client.Config{TLSFiles: client.TLSFiles{Authority: previous}, Token: sender.token}, client.FollowOptions{})
	for _, n := range c.nodes {
		n.process.Kill()
	}
	replaceFile(t, installed.Authority, nextNode.Authority)
	replaceFile(t, installed.Certificate, nextNode.Certificate)
	replaceFile(t, installed.Key, nextNode.Key)
	for _, n := range c.nodes {
		n.start(t, c.anonymous)
	}
	stale.requireRefusal(t, "unknown authority")
	renewing.requireDelivery(t)
}

// setValidity signs the certificate of name again, with another period.
func (a authority) setValidity(t *testing.T, name string, notBefore, notAfter time.Time) {
	issuer, err := tls.LoadX509KeyPair(certificate.GetPaths(string(a), certificate.AuthorityName))
	require.NoError(t, err)
	pair, err := a.getFiles(name).LoadPair()
	require.NoError(t, err)
	pair.Leaf.NotBefore, pair.Leaf.NotAfter = notBefore, notAfter
	encoded, err := x509.CreateCertificate(rand.Reader, pair.Leaf, issuer.Leaf, pair.Leaf.PublicKey, issuer.PrivateKey)
	require.NoError(t, err)
	path := a.getFiles(name).Certificate
	require.NoError(t, os.WriteFile(path+".next", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	require.NoError(t, os.Rename(path+".next", path))
}

func TestCertificateOutsideItsPeriodKeepsNoNodeDown(t *testing.T) {
	t.Parallel()
	certificates := createAuthority(t)
	n := newNode(t, formatFlags(certificates.getFiles(nodeHost))...)
	certificates.setValidity(t, nodeHost, time.Now().Add(-time.Hour), time.Now().Add(-time.Minute))
	output, exitCode := runCommand(t, n.Argv[1:]...)
	assert.Equal(t, 1, exitCode, "a supervisor restarts it")
	assert.Contains(t, output, "has expired")

	certificates.setValidity(t, nodeHost, time.Now().Add(time.Hour), time.Now().Add(2*time.Hour))
	var err error
	n.process, err = localcluster.StartProcess(n.Argv, nil, n.LogPath, func(err error) { t.Errorf("the node exited: %v", err) })
	require.NoError(t, err)
	waitUntil(t, func(collect *assert.CollectT) { assert.Contains(collect, n.ReadLogTail(), "not yet valid") })
	certificates.setValidity(t, nodeHost, time.Now().Add(time.Second), time.Now().Add(time.Hour))
	n.waitForPath(t, credential{files: certificates.getFiles("")}, "/livez")
}
