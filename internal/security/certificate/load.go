package certificate

import (
	"crypto/tls"
	"fmt"

	"github.com/fourwinds-freight/rootdiff/internal/security/trust"
)

// Files names PEM files. Empty fields are not loaded.
type Files struct {
	Authority, Certificate, Key string
}

// IsEmpty reports whether no file is named, which means plaintext.
func (f Files) IsEmpty() bool { return f == Files{} }

// Load returns a configuration that trusts the authority, except for the certificates that its file
// revokes, and presents the certificate.
func (f Files) Load() (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if f.Authority != "" {
		var err error
		config, err = trust.LoadClientConfig(f.Authority)
		if err != nil {
			return nil, err
		}
	}
	if f.Certificate != "" || f.Key != "" {
		pair, err := f.loadPair()
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

func (f Files) loadPair() (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(f.Certificate, f.Key)
	if err != nil {
		return pair, fmt.Errorf("load certificate %q with key %q: %w", f.Certificate, f.Key, err)
	}
	return pair, nil
}
