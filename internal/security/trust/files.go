package trust

import (
	"crypto/tls"
	"fmt"
	"os"
	"sync"
	"time"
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
		config, err = LoadClientConfig(f.Authority)
		if err != nil {
			return nil, err
		}
	}
	if f.Certificate != "" || f.Key != "" {
		pair, err := f.LoadPair()
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}

// LoadPair reads the certificate and its key.
func (f Files) LoadPair() (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(f.Certificate, f.Key)
	if err != nil {
		return pair, fmt.Errorf("load certificate %q with key %q: %w", f.Certificate, f.Key, err)
	}
	return pair, nil
}

// ConfigSource supplies the configuration of each new connection of a client. It is safe for concurrent use.
type ConfigSource struct {
	files Files

	mutex  sync.Mutex
	config *tls.Config
}

// NewConfigSource returns a source that starts with initial, and replaces its authorities and certificate from files.
func NewConfigSource(initial *tls.Config, files Files) *ConfigSource {
	return &ConfigSource{files: files, config: initial}
}

// GetConfig reads the files again. It keeps what it had for those that are unreadable, half replaced or not yet valid.
func (s *ConfigSource) GetConfig() *tls.Config {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := s.config.Clone()
	if IsRegularFile(s.files.Authority) {
		if loaded, err := LoadStore(s.files.Authority); err == nil {
			next.RootCAs = loaded.NewPool()
		}
	}
	if IsRegularFile(s.files.Certificate) && IsRegularFile(s.files.Key) {
		if pair, err := s.files.LoadPair(); err == nil && !time.Now().Before(pair.Leaf.NotBefore) {
			next.Certificates = []tls.Certificate{pair}
		}
	}
	s.config = next
	return next
}

// IsRegularFile reports whether path can be read more than once, unlike a pipe.
func IsRegularFile(path string) bool {
	if path == "" {
		return false
	}
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}
