package certificate

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
)

// The PEM block types of a CA file.
const (
	certificateBlockType    = "CERTIFICATE"
	revocationListBlockType = "X509 CRL"
)

// serialID identifies a certificate by its issuer's encoded name and its serial number.
type serialID struct{ issuer, serialNumber string }

func getSerialID(certificate *x509.Certificate) serialID {
	return serialID{string(certificate.RawIssuer), certificate.SerialNumber.String()}
}

// trust is the content of a CA file. The file is trusted as a whole, so the signatures and dates of
// its revocation lists are not checked.
type trust struct {
	authorities     []*x509.Certificate
	revocationLists []*x509.RevocationList
	revoked         map[serialID]bool
}

func loadTrust(path string) (*trust, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	loaded := &trust{revoked: map[serialID]bool{}}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if err := loaded.addBlock(block); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	// pem.Decode skips a damaged or truncated block, which may be a revocation list.
	if expected, actual := bytes.Count(data, []byte("-----BEGIN "+revocationListBlockType)), len(loaded.revocationLists); expected != actual {
		return nil, fmt.Errorf("%s: only %d of %d revocation lists are valid PEM", path, actual, expected)
	}
	if len(loaded.authorities) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return loaded, nil
}

func (t *trust) addBlock(block *pem.Block) error {
	switch block.Type {
	case certificateBlockType:
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return err
		}
		t.authorities = append(t.authorities, authority)
	case revocationListBlockType:
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return err
		}
		t.revocationLists = append(t.revocationLists, list)
		for _, entry := range list.RevokedCertificateEntries {
			t.revoked[serialID{string(list.RawIssuer), entry.SerialNumber.String()}] = true
		}
	}
	return nil
}

func (t *trust) newPool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, authority := range t.authorities {
		pool.AddCert(authority)
	}
	return pool
}

// checkChains returns nil if one of the verified chains ends in an authority of t and has no revoked
// certificate, or if there is none because the other side presented no certificate.
func (t *trust) checkChains(chains [][]*x509.Certificate) (err error) {
	for _, chain := range chains {
		if index := slices.IndexFunc(chain, func(link *x509.Certificate) bool { return t.revoked[getSerialID(link)] }); index >= 0 {
			err = fmt.Errorf("certificate %q with serial number %X is revoked", chain[index].Subject.CommonName, chain[index].SerialNumber)
		} else if root := chain[len(chain)-1]; !slices.ContainsFunc(t.authorities, root.Equal) {
			err = fmt.Errorf("certificate %q is signed by %q, which is not in the CA file", chain[0].Subject.CommonName, root.Subject.CommonName)
		} else {
			return nil
		}
	}
	return err
}
