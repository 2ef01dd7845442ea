// Package trust reads a CA file, which holds authorities and their revocation lists.
package trust

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
	"time"
)

// The PEM block types of a CA file.
const (
	CertificateBlockType    = "CERTIFICATE"
	RevocationListBlockType = "X509 CRL"
)

// SerialID identifies a certificate by its issuer's encoded name and its serial number.
type SerialID struct{ issuer, serialNumber string }

// GetSerialID returns the key of certificate in Store.Revoked.
func GetSerialID(certificate *x509.Certificate) SerialID {
	return SerialID{string(certificate.RawIssuer), certificate.SerialNumber.String()}
}

// Store is the content of a CA file. The file is trusted as a whole, so the signatures and dates of
// its revocation lists are not checked.
type Store struct {
	Authorities     []*x509.Certificate
	RevocationLists []*x509.RevocationList
	Revoked         map[SerialID]bool
}

// LoadStore reads the PEM file at path, which must hold a certificate.
func LoadStore(path string) (*Store, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	loaded, blockCount := &Store{Revoked: map[SerialID]bool{}}, 0
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		blockCount++
		if err := loaded.addBlock(block); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	// pem.Decode skips a damaged or truncated block, which may be a revocation list or a second authority.
	if expected := bytes.Count(data, []byte("-----BEGIN")); expected != blockCount {
		return nil, fmt.Errorf("%s: only %d of %d certificates and revocation lists are valid PEM", path, blockCount, expected)
	}
	if len(loaded.Authorities) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return loaded, nil
}

func (s *Store) addBlock(block *pem.Block) error {
	switch block.Type {
	case CertificateBlockType:
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		s.Authorities = append(s.Authorities, authority)
	case RevocationListBlockType:
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return err
		}
		s.RevocationLists = append(s.RevocationLists, list)
		for _, entry := range list.RevokedCertificateEntries {
			s.Revoked[SerialID{string(list.RawIssuer), entry.SerialNumber.String()}] = true
		}
	}
	return nil
}

// NewPool returns a pool of the authorities.
func (s *Store) NewPool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, authority := range s.Authorities {
		pool.AddCert(authority)
	}
	return pool
}

// CheckChains returns nil if one of the verified chains ends in an authority of s and has no revoked or expired
// certificate, or if there is none because the other side presented no certificate.
func (s *Store) CheckChains(chains [][]*x509.Certificate) (err error) {
	for _, chain := range chains {
		if index := slices.IndexFunc(chain, func(link *x509.Certificate) bool { return s.Revoked[GetSerialID(link)] }); index >= 0 {
			err = fmt.Errorf("certificate %q with serial number %X is revoked", chain[index].Subject.CommonName, chain[index].SerialNumber)
		} else if index := slices.IndexFunc(chain, isExpired); index >= 0 {
			err = fmt.Errorf("certificate %q expired at %s", chain[index].Subject.CommonName, chain[index].NotAfter.Format(time.RFC3339))
		} else if root := chain[len(chain)-1]; !slices.ContainsFunc(s.Authorities, root.Equal) {
			err = fmt.Errorf("certificate %q is signed by %q, which is not in the CA file", chain[0].Subject.CommonName, root.Subject.CommonName)
		} else {
			return nil
		}
	}
	return err
}

func isExpired(certificate *x509.Certificate) bool { return time.Now().After(certificate.NotAfter) }
