package certificate

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func loadTestNode(t *testing.T) (directory string, node *Node) {
	directory = t.TempDir()
	require.NoError(t, CreateAuthority(directory, time.Hour))
	require.NoError(t, Create(directory, "node", RoleNode, []string{"localhost"}, time.Minute))
	var files Files
	files.Authority, _ = GetPaths(directory, "ca")
	files.Certificate, files.Key = GetPaths(directory, "node")
	node, err := LoadNode(files, "localhost")
	require.NoError(t, err)
	return directory, node
}

func TestReloadRefusesCertificateWithOneUsage(t *testing.T) {
	directory, node := loadTestNode(t)
	issuer, err := tls.LoadX509KeyPair(GetPaths(directory, "ca"))
	require.NoError(t, err)
	previous := node.config.Load()
	for missingName, usage := range map[string]x509.ExtKeyUsage{"clientAuth": x509.ExtKeyUsageServerAuth, "serverAuth": x509.ExtKeyUsageClientAuth} {
		template := &x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{string(RoleNode)}}, DNSNames: []string{"localhost"}, ExtKeyUsage: []x509.ExtKeyUsage{usage}}
		require.NoError(t, os.Remove(node.files.Certificate))
		require.NoError(t, os.Remove(node.files.Key))
		require.NoError(t, writeCertificate(directory, "node", template, validity{defaultBackdating, time.Minute}, &issuer))
		require.ErrorContains(t, node.Reload(), missingName)
		require.Same(t, previous, node.config.Load())
	}
}

func TestReloadRefusesTruncatedSecondAuthority(t *testing.T) {
	_, node := loadTestNode(t)
	data, err := os.ReadFile(node.files.Authority)
	require.NoError(t, err)
	for _, length := range []int{12, 100, len(data) - 5} {
		require.NoError(t, os.WriteFile(node.files.Authority, append(data, data[:length]...), 0o600))
		require.ErrorContains(t, node.Reload(), "only 1 of 2", "%d bytes", length)
	}
}

func TestLoadTellsAWrongTimeFromOtherDefects(t *testing.T) {
	current, future, past := validity{time.Hour, time.Hour}, validity{-time.Minute, time.Hour}, validity{time.Hour, -time.Minute}
	for _, c := range []struct {
		authority, leaf validity
		expected        error
	}{{current, future, ErrNotYetValid}, {future, current, ErrNotYetValid}, {future, future, ErrNotYetValid}, {current, past, ErrExpired}, {past, current, ErrExpired}} {
		directory := t.TempDir()
		require.NoError(t, createAuthority(directory, c.authority))
		require.NoError(t, createLeaf(directory, "node", RoleNode, []string{"localhost"}, c.leaf))
		var files Files
		files.Authority, _ = GetPaths(directory, AuthorityName)
		files.Certificate, files.Key = GetPaths(directory, "node")
		_, err := LoadNode(files, "localhost")
		require.ErrorIs(t, err, c.expected)
		_, err = LoadNode(files, "other.example.com")
		require.Error(t, err)
		require.NotErrorIs(t, err, c.expected)
	}
}
