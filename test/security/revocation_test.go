package security

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
	"github.com/fourwinds-freight/rootdiff/internal/security/trust"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

func (a authority) revokeCertificate(t *testing.T, name string) {
	requireCommand(t, "cert", "revoke", a.getFiles(name).Certificate, "--dir", string(a), "--force")
}

func TestRevokedAdministratorLosesAccess(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	keptWatch := c.nodes[0].openWatch(t, c.admin)
	var revoked []credential
	for _, name := range []string{"first", "second"} {
		requireCommand(t, "cert", "create-admin", name, "--dir", string(c.authority))
		sender := credential{files: c.getFiles(name)}
		watch := c.nodes[0].openWatch(t, sender)
		c.revokeCertificate(t, name)
		assert.Equal(t, apierror.Unavailable, getCode(readUntilError(watch)))
		revoked = append(revoked, sender)
		// A node whose own files are unusable still applies the next revocation.

		replaceFile(t, c.getFiles(nodeHost).Key, c.admin.files.Key)
	}
	for _, n := range c.nodes {
		for _, sender := range revoked {
			waitUntil(t, func(collect *assert.CollectT) { assert.Error(collect, n.callHTTP(t, sender, "GET", "/v1/shards", "")) })
		}
		assert.NoError(t, n.callHTTP(t, c.admin, "PUT", "/v1/kv/a", "b"))
	}
	for {
		response, err := keptWatch.Recv()
		require.NoError(t, err)
		if len(response.Doorbells) > 0 && response.Doorbells[0].Generation > 0 {
			break
		}
	}
}

func TestWaitingNodeAppliesRevocations(t *testing.T) {
	t.Parallel()
	a := createAuthority(t)
	admin := credential{files: a.getFiles("operator")}
	n := newNode(t, formatFlags(a.getFiles(nodeHost))...)
	n.start(t, admin)
	a.revokeCertificate(t, "operator")
	waitUntil(t, func(collect *assert.CollectT) { assert.Error(collect, n.callHTTP(t, admin, "GET", "/livez", "")) })
	_, exitCode := runCommand(t, append(formatFlags(admin.files), "cluster", "init", "--endpoints", n.GRPCAddress, "--replicas", "1", "--shards", "1", "--wait", "2s")...)
	assert.NotZero(t, exitCode)
	assert.Error(t, n.callHTTP(t, credential{files: a.getFiles("")}, "GET", "/readyz", ""))
}

func TestExpiredCertificateLosesItsConnections(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	requireCommand(t, "cert", "create-admin", "temporary", "--dir", string(c.authority), "--lifetime", "10s")
	watch := c.nodes[0].openWatch(t, credential{files: c.getFiles("temporary")})
	startedAt := time.Now()
	assert.Equal(t, apierror.Unavailable, getCode(readUntilError(watch)))
	assert.Less(t, time.Since(startedAt), waitTimeout/2, "the stream must end before its own deadline")
}

func TestRevokedNodeIsCutOffUntilRenewed(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	// The node gets a certificate of its own, and a copy of the CA file that stays without the revocation.
	requireCommand(t, "cert", "create-node", "leaked", nodeHost, "--dir", string(c.authority))
	leaked, files, staleAdmin := c.nodes[2], c.getFiles("leaked"), c.admin
	files.Authority = filepath.Join(t.TempDir(), "ca.crt")
	replaceFile(t, files.Authority, c.admin.files.Authority)
	staleAdmin.files.Authority = files.Authority
	leaked.process.Kill()
	leaked.Argv = append(leaked.Argv, formatFlags(files)...)
	leaked.start(t, c.anonymous)
	waitForLiveness := func(expected bool) {
		t.Helper()
		admin := v1.NewAdminClient(c.nodes[0].dial(t, c.admin))
		waitUntil(t, func(collect *assert.CollectT) {
			status, err := admin.Status(newContext(t), &v1.StatusRequest{})
			require.NoError(collect, err)
			for _, node := range status.Nodes {
				assert.Equal(collect, expected || node.GrpcAddress != leaked.GRPCAddress, node.IsLive)
			}
		})
	}
	leaked.waitForPath(t, c.admin, "/v1/shards")

	c.revokeCertificate(t, "leaked")
	waitForLiveness(false)
	c.runAsAdmin(t, "put", "a", "written after the revocation")
	assert.ErrorContains(t, leaked.callHTTP(t, c.admin, "GET", "/livez", ""), `certificate "leaked" with serial number`)
	assert.NoError(t, leaked.callHTTP(t, staleAdmin, "GET", "/livez", ""))
	waitUntil(t, func(collect *assert.CollectT) {
		assert.Equal(collect, apierror.Unavailable, getCode(leaked.callHTTP(t, staleAdmin, "GET", "/readyz", "")))
	})
	output, exitCode := runCommand(t, newNode(t, formatFlags(c.getFiles("leaked"))...).Argv[1:]...)
	assert.Equal(t, 2, exitCode)
	assert.Contains(t, output, "is revoked")

	replaceFile(t, files.Certificate, c.getFiles(nodeHost).Certificate)
	replaceFile(t, files.Key, c.getFiles(nodeHost).Key)
	waitForLiveness(true)
	leaked.waitForPath(t, c.admin, "/v1/kv/a")
}

func TestBadRevocationChangesNothing(t *testing.T) {
	t.Parallel()
	own, other := createAuthority(t), createAuthority(t)
	own.revokeCertificate(t, "operator")
	authorityPath := own.getFiles("").Authority
	expected, err := os.ReadFile(authorityPath)
	require.NoError(t, err)
	own.revokeCertificate(t, "operator")
	bundlePath := filepath.Join(t.TempDir(), "bundle.crt")
	replaceFile(t, bundlePath, own.getFiles("operator").Certificate, own.getFiles(nodeHost).Certificate)
	for path, expectedMessage := range map[string]string{
		bundlePath:                             "expected one",
		authorityPath:                          "is a CA",
		other.getFiles("operator").Certificate: "is not signed by",
		own.getFiles("operator").Key:           "holds no PEM certificate",
		own.getFiles("absent").Certificate:     "no such file",
	} {
		output, exitCode := runCommand(t, "cert", "revoke", path, "--dir", string(own), "--force")
		assert.Equal(t, 2, exitCode)
		assert.Contains(t, output, expectedMessage)
	}
	actual, err := os.ReadFile(authorityPath)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)

	require.NoError(t, os.WriteFile(authorityPath, expected[:len(expected)-40], 0o600))
	_, err = own.getFiles("").Load()
	assert.ErrorContains(t, err, "only 1 of 2 certificates and revocation lists")
}

func TestConcurrentRevocationsAreAllKept(t *testing.T) {
	t.Parallel()
	own := createAuthority(t)
	commands := make([]*exec.Cmd, 16)
	for index := range commands {
		name := fmt.Sprint("administrator", index)
		require.NoError(t, certificate.Create(string(own), name, certificate.RoleAdmin, nil, time.Hour))
		commands[index] = exec.CommandContext(newContext(t), clustertest.GetBinary(t), "cert", "revoke", own.getFiles(name).Certificate, "--dir", string(own), "--force")
	}
	for _, command := range commands {
		require.NoError(t, command.Start())
	}
	for _, command := range commands {
		assert.NoError(t, command.Wait())
	}
	store, err := trust.LoadStore(own.getFiles("").Authority)
	require.NoError(t, err)
	assert.Len(t, store.Revoked, len(commands))
}

func TestGoClientRefusesRevokedNode(t *testing.T) {
	t.Parallel()
	own := createAuthority(t)
	// The node's copy of the CA file stays without the revocation.
	admin, nodeFiles := credential{files: own.getFiles("operator")}, own.getFiles(nodeHost)
	nodeFiles.Authority = filepath.Join(t.TempDir(), "ca.crt")
	replaceFile(t, nodeFiles.Authority, admin.files.Authority)
	c := &cluster{authority: own, nodes: []*node{newNode(t, formatFlags(nodeFiles)...)}, admin: admin}
	c.nodes[0].start(t, admin)
	c.runAsAdmin(t, "cluster", "init", "--shards", "1", "--replicas", "1")
	token := c.createToken(t, "reader", "read").token

	tlsConfig, err := client.LoadTLSConfig(admin.files.Authority)
	require.NoError(t, err)
	listShards := func(timeout time.Duration) error {
		store, err := client.New(client.Config{Endpoints: []string{c.nodes[0].GRPCAddress}, TLS: tlsConfig, Token: token, Timeout: timeout})
		require.NoError(t, err)
		defer store.Close()
		_, err = store.ListShards(t.Context())
		return err
	}
	waitForRefusal := func() {
		waitUntil(t, func(collect *assert.CollectT) {
			err := listShards(time.Second)
			assert.Error(t, err)
			assert.ErrorContains(collect, err, "is revoked") // On a slow machine the timeout may precede the handshake.
		})
	}
	require.NoError(t, listShards(waitTimeout))
	own.revokeCertificate(t, nodeHost)
	waitForRefusal()
	replaceFile(t, admin.files.Authority, nodeFiles.Authority)
	waitForRefusal()
}
