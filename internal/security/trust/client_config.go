package trust

import (
	"crypto/tls"
	"maps"
	"slices"
	"sync"
)

// LoadClientConfig returns a configuration that trusts the authorities in the CA file at path, except for
// the certificates that the file revokes. Each handshake reads the file again for new revocations, and none
// is forgotten if the file later lacks it or is unreadable. A ConfigSource also applies its new authorities.
func LoadClientConfig(path string) (*tls.Config, error) {
	trusted, err := LoadStore(path)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex // Guards trusted.
	verifyConnection := func(state tls.ConnectionState) error {
		current, err := LoadStore(path)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			maps.Copy(trusted.Revoked, current.Revoked)
			// The handshake has verified the chains with RootCAs, which has the authorities of some version of the file.
			for _, authority := range current.Authorities {
				if !slices.ContainsFunc(trusted.Authorities, authority.Equal) {
					trusted.Authorities = append(trusted.Authorities, authority)
				}
			}
		}
		return trusted.CheckChains(state.VerifiedChains)
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: trusted.NewPool(), VerifyConnection: verifyConnection}, nil
}
