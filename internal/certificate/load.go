package certificate

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
)

// Files names PEM files. Empty fields are not loaded.
type Files struct {
	Authority, Certificate, Key string
}

// IsEmpty reports whether no file is named, which means plaintext.
func (f Files) IsEmpty() bool { return f == Files{} }

// Load returns a configuration that trusts the authority and presents the certificate.
func (f Files) Load() (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if f.Authority != "" {
		data, err := os.ReadFile(f.Authority)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(data) {
			return nil, fmt.Errorf("%s holds no PEM certificate", f.Authority)
		}
	}
	if f.Certificate != "" || f.Key != "" {
		pair, err := tls.LoadX509KeyPair(f.Certificate, f.Key)
		if err != nil {
			return nil, fmt.Errorf("load certificate %q with key %q: %w", f.Certificate, f.Key, err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

// Node holds a node's TLS material. New handshakes use what Reload last loaded.
type Node struct {
	files  Files
	config atomic.Pointer[tls.Config]
}

// LoadNode loads a node's three files.
func LoadNode(files Files) (*Node, error) {
	if files.Authority == "" || files.Certificate == "" || files.Key == "" {
		return nil, fmt.Errorf("a node needs all of a CA (%q), a certificate (%q) and a key (%q)", files.Authority, files.Certificate, files.Key)
	}
	node := &Node{files: files}
	return node, node.Reload()
}

// Reload reads the files again. After an error the previous material stays in use.
func (n *Node) Reload() error {
	config, err := n.files.Load()
	if err != nil {
		return err
	}
	if err := checkNodeRole(config.Certificates[0].Leaf); err != nil {
		return fmt.Errorf("%s: %w", n.files.Certificate, err)
	}
	n.config.Store(config)
	return nil
}

func checkNodeRole(certificate *x509.Certificate) error {
	if !HasRole(certificate, RoleNode) {
		return fmt.Errorf("certificate %q has organizational units %q, expected %q", certificate.Subject.CommonName, certificate.Subject.OrganizationalUnit, RoleNode)
	}
	return nil
}

// GetExpiry returns when the node's certificate expires.
func (n *Node) GetExpiry() time.Time { return n.config.Load().Certificates[0].Leaf.NotAfter }

// NewServerConfig returns the configuration of a listener. A client certificate is optional, since
// a client may send a token instead.
func (n *Node) NewServerConfig() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := n.config.Load().Clone()
		config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, config.RootCAs
		config.NextProtos = []string{"h2", "http/1.1"}
		return config, nil
	}}
}

// NewPeerCredentials returns the credentials for dialling other nodes.
func (n *Node) NewPeerCredentials() credentials.TransportCredentials {
	return peerCredentials{credentials.NewTLS(nil), n}
}

// peerCredentials builds its configuration per handshake, since tls.Config cannot reload RootCAs.
type peerCredentials struct {
	credentials.TransportCredentials
	node *Node
}

func (c peerCredentials) Clone() credentials.TransportCredentials { return c }

func (c peerCredentials) ClientHandshake(ctx context.Context, authority string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	config := c.node.config.Load().Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error { return checkNodeRole(state.PeerCertificates[0]) }
	return credentials.NewTLS(config).ClientHandshake(ctx, authority, connection)
}
