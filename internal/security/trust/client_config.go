package trust

import (
	"crypto/tls"
	"maps"
	"sync"
)

// LoadClientConfig returns a configuration that trusts the authorities in the CA file at path, except for
// the certificates that the file revokes. Each handshake reads the file again for new revocations, and none
// is forgotten if the file later lacks it or is unreadable.
func LoadClientConfig(path string) (*tls.Config, error) {
	trusted, err := LoadStore(path)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex // Guards trusted.Revoked.
	verifyConnection := func(state tls.ConnectionState) error {
		current, err := LoadStore(path)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			maps.Copy(trusted.Revoked, current.Revoked)
		}
		return trusted.CheckChains(state.VerifiedChains)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: trusted.NewPool(), VerifyConnection: verifyConnection}, nil
}
