package certificate

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"slices"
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
	host   string
	config atomic.Pointer[tls.Config]
	expiry atomic.Pointer[time.Time]
}

// LoadNode loads a node's three files. The certificate must be valid for host.
func LoadNode(files Files, host string) (*Node, error) {
	if files.Authority == "" || files.Certificate == "" || files.Key == "" {
		return nil, fmt.Errorf("a node needs all of a CA (%q), a certificate (%q) and a key (%q)", files.Authority, files.Certificate, files.Key)
	}
	node := &Node{files: files, host: host}
	return node, node.Reload()
}

// Reload reads the files again. It refuses a certificate that other nodes would refuse. After an
// error the previous material stays in use.
func (n *Node) Reload() error {
	config, err := n.files.Load()
	if err != nil {
		return err
	}
	expiry, err := verifyNodeCertificate(config, n.host)
	if err != nil {
		return fmt.Errorf("verify %s with the CA file %s: %w", n.files.Certificate, n.files.Authority, err)
	}
	n.config.Store(config)
	n.expiry.Store(&expiry)
	return nil
}

// verifyNodeCertificate returns the earliest expiry in the chain of config's certificate.
func verifyNodeCertificate(config *tls.Config, host string) (time.Time, error) {
	pair := config.Certificates[0]
	if err := checkNodeRole(pair.Leaf); err != nil {
		return time.Time{}, err
	}
	options := x509.VerifyOptions{DNSName: host, Roots: config.RootCAs, Intermediates: x509.NewCertPool()}
	for _, encoded := range pair.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return time.Time{}, err
		}
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := pair.Leaf.Verify(options)
	if err != nil {
		return time.Time{}, err
	}
	return slices.MinFunc(chains[0], func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) }).NotAfter, nil
}

func checkNodeRole(certificate *x509.Certificate) error {
	if !HasRole(certificate, RoleNode) {
		return fmt.Errorf("certificate %q has organizational units %q, expected %q", certificate.Subject.CommonName, certificate.Subject.OrganizationalUnit, RoleNode)
	}
	return nil
}

// GetExpiry returns when the node's certificate or its CA expires, whichever is earlier.
func (n *Node) GetExpiry() time.Time { return *n.expiry.Load() }

// NewServerConfig returns the configuration of a listener. A client certificate is optional, since
// a client may send a token instead.
func (n *Node) NewServerConfig() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := n.config.Load().Clone()
		config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, config.RootCAs
		config.SessionTicketsDisabled = true // Every connection is verified with the current CA file.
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
