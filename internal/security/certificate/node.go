package certificate

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/security/trust"
)

// Files names a CA file, a certificate and its key.
type Files = trust.Files

// ErrNotYetValid and ErrExpired mean that a node's certificate has no defect but its validity period, or that of its CA.
var (
	ErrNotYetValid = errors.New("the certificate or its CA is not yet valid, so the clock may be wrong")
	ErrExpired     = errors.New("the certificate or its CA has expired, unless the clock is wrong")
)

// Node holds a node's TLS material. New handshakes use what Reload last loaded.
type Node struct {
	files  Files
	host   string
	config atomic.Pointer[tls.Config]
	expiry atomic.Pointer[time.Time]

	mutex sync.Mutex // Guards the fields below.
	// trusted has the authorities of config, and every revocation that this process has read.
	trusted trust.Store
	// chainsBySocket holds the connections whose other side presented a certificate.
	chainsBySocket map[net.Conn][][]*x509.Certificate
}

// LoadNode loads a node's three files. The certificate must be valid for host.
func LoadNode(files Files, host string) (*Node, error) {
	if files.Authority == "" || files.Certificate == "" || files.Key == "" {
		return nil, fmt.Errorf("a node needs all of a CA (%q), a certificate (%q) and a key (%q)", files.Authority, files.Certificate, files.Key)
	}
	node := &Node{files: files, host: host, trusted: trust.Store{Revoked: map[trust.SerialID]bool{}}, chainsBySocket: map[net.Conn][][]*x509.Certificate{}}
	return node, node.Reload()
}

// Reload reads the files again, and closes the connections whose certificates are no longer trusted. It
// refuses a certificate that other nodes would refuse. After an error the previous material stays in use,
// but new revocations apply. Calls must not overlap.
func (n *Node) Reload() error {
	defer n.closeUntrustedConnections()
	loaded, err := trust.LoadStore(n.files.Authority)
	if err != nil {
		return err
	}
	n.mutex.Lock()
	maps.Copy(n.trusted.Revoked, loaded.Revoked)
	n.mutex.Unlock()
	pair, err := n.files.LoadPair()
	if err != nil {
		return err
	}
	expiry, err := verifyNodeCertificate(pair, loaded, n.host)
	if err != nil {
		return fmt.Errorf("verify %s with the CA file %s: %w", n.files.Certificate, n.files.Authority, err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.trusted.Authorities = loaded.Authorities
	n.config.Store(&tls.Config{MinVersion: tls.VersionTLS12, RootCAs: loaded.NewPool(), Certificates: []tls.Certificate{pair}})
	n.expiry.Store(&expiry)
	return nil
}

// admitConnection checks the chains that a handshake on socket has verified, and keeps them for later checks.
func (n *Node) admitConnection(socket net.Conn, chains [][]*x509.Certificate) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	err := n.trusted.CheckChains(chains)
	if err == nil && len(chains) > 0 {
		n.chainsBySocket[socket] = chains
	}
	return err
}

func (n *Node) closeUntrustedConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for socket, chains := range n.chainsBySocket {
		if rpc.IsClosed(socket) || n.trusted.CheckChains(chains) != nil {
			_ = socket.Close()
			delete(n.chainsBySocket, socket)
		}
	}
}

// verifyNodeCertificate returns the earliest expiry in the chain of pair.
func verifyNodeCertificate(pair tls.Certificate, trusted *trust.Store, host string) (time.Time, error) {
	if err := checkNodeRole(pair.Leaf); err != nil {
		return time.Time{}, err
	}
	options := x509.VerifyOptions{DNSName: host, Roots: trusted.NewPool(), Intermediates: x509.NewCertPool()}
	for _, encoded := range pair.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return time.Time{}, err
		}
		options.Intermediates.AddCert(intermediate)
	}
	if err := checkValidityPeriod(pair.Leaf, options, trusted); err != nil {
		return time.Time{}, err
	}
	// A node is both a server and a client of its peers, and Verify accepts any one of several usages.
	var chains [][]*x509.Certificate
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth} {
		var err error
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		chains, err = pair.Leaf.Verify(options)
		if err != nil {
			return time.Time{}, fmt.Errorf("for the usage %s: %w", usage, err)
		}
		if err := trusted.CheckChains(chains); err != nil {
			return time.Time{}, err
		}
	}
	return slices.MinFunc(chains[0], func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) }).NotAfter, nil
}

// checkValidityPeriod fails if leaf is valid at some time, but not now.
func checkValidityPeriod(leaf *x509.Certificate, options x509.VerifyOptions, trusted *trust.Store) error {
	if _, err := leaf.Verify(options); err == nil {
		return nil
	}
	for _, link := range append([]*x509.Certificate{leaf}, trusted.Authorities...) {
		for _, options.CurrentTime = range []time.Time{link.NotBefore, link.NotAfter} {
			if _, err := leaf.Verify(options); err != nil {
				continue
			} else if now := time.Now(); now.Before(options.CurrentTime) {
				return fmt.Errorf("%w: it is %s, expected %s", ErrNotYetValid, now.UTC().Format(time.RFC3339), options.CurrentTime.Format(time.RFC3339))
			}
			return ErrExpired
		}
	}
	return nil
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
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config := n.config.Load().Clone()
		config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, config.RootCAs
		config.SessionTicketsDisabled = true // Every connection is verified with the current CA file.
		config.VerifyConnection = func(state tls.ConnectionState) error { return n.admitConnection(hello.Conn, state.VerifiedChains) }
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
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := checkNodeRole(state.PeerCertificates[0]); err != nil {
			return err
		}
		return c.node.admitConnection(connection, state.VerifiedChains)
	}
	return credentials.NewTLS(config).ClientHandshake(ctx, authority, connection)
}
