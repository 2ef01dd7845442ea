package client

import (
	"crypto/tls"

	"github.com/fourwinds-freight/rootdiff/internal/security/trust"
)

// LoadTLSConfig returns a value for Config.TLS that trusts the cluster's CA file at caPath, and refuses a
// node whose certificate that file revokes. Each new connection reads the file's revocations again; its
// authorities are read once. Config.TLSFiles also renews those, and an administrator's certificate.
func LoadTLSConfig(caPath string) (*tls.Config, error) { return trust.LoadClientConfig(caPath) }
