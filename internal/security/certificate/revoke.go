package certificate

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"syscall"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/atomicfile"
	"github.com/fourwinds-freight/rootdiff/internal/security/trust"
)

// Revoke adds the certificate in certificatePath to the revocation list in the CA file of directory.
// Repeating it changes nothing. Concurrent calls, also from other processes, are serialized.
func Revoke(directory, certificatePath string) error {
	// The lock is on the directory, because each revocation replaces the CA file's inode.
	lockedDirectory, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer lockedDirectory.Close()
	if err := syscall.Flock(int(lockedDirectory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory, err)
	}
	authorityPath, keyPath := GetPaths(directory, AuthorityName)
	authority, err := tls.LoadX509KeyPair(authorityPath, keyPath)
	if err != nil {
		return fmt.Errorf("load the CA: %w", err)
	}
	current, err := trust.LoadStore(authorityPath)
	if err != nil {
		return err
	}
	target, err := trust.LoadStore(certificatePath)
	if err != nil {
		return err
	}
	leaf := target.Authorities[0]
	if leaf.IsCA {
		return fmt.Errorf("%s is a CA, which must be replaced instead", certificatePath)
	}
	for _, other := range target.Authorities[1:] {
		if !other.IsCA {
			return fmt.Errorf("%s holds the certificates %q and %q, expected one; revoke each from its own file", certificatePath, leaf.Subject.CommonName, other.Subject.CommonName)
		}
	}
	if err := leaf.CheckSignatureFrom(authority.Leaf); err != nil {
		return fmt.Errorf("%s is not signed by %s: %w", certificatePath, authorityPath, err)
	}
	if current.Revoked[trust.GetSerialID(leaf)] {
		return nil
	}

	var content []byte
	for _, kept := range current.Authorities {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: trust.CertificateBlockType, Bytes: kept.Raw})...)
	}
	entries := []x509.RevocationListEntry{{SerialNumber: leaf.SerialNumber, RevocationTime: time.Now()}}
	for _, list := range current.RevocationLists {
		if bytes.Equal(list.RawIssuer, leaf.RawIssuer) {
			entries = append(entries, list.RevokedCertificateEntries...)
		} else {
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: trust.RevocationListBlockType, Bytes: list.Raw})...)
		}
	}
	list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		RevokedCertificateEntries: entries, Number: big.NewInt(int64(len(entries))), ThisUpdate: time.Now(), NextUpdate: authority.Leaf.NotAfter,
	}, authority.Leaf, authority.PrivateKey.(crypto.Signer))
	if err != nil {
		return err
	}
	content = append(content, pem.EncodeToMemory(&pem.Block{Type: trust.RevocationListBlockType, Bytes: list})...)
	return atomicfile.Write(authorityPath, content, 0o644)
}
