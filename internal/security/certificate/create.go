// Package certificate creates and revokes a cluster's certificates and keeps loaded ones up to date.
//
// The organizational unit of a certificate signed by the cluster's CA states its role.
package certificate

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fourwinds-freight/rootdiff/internal/base/fsync"
	"github.com/fourwinds-freight/rootdiff/internal/security/trust"
)

// Role is an organizational unit that grants rights.
type Role string

// The roles. A node may do anything; an administrator anything but act as a node.
const (
	RoleNode  Role = "rootdiff-node"
	RoleAdmin Role = "rootdiff-admin"
)

// AuthorityName is the base name of the CA's files.
const AuthorityName = "ca"

// HasRole reports whether certificate, which the caller has verified, grants role.
func HasRole(certificate *x509.Certificate, role Role) bool {
	return slices.Contains(certificate.Subject.OrganizationalUnit, string(role))
}

// GetPaths returns the certificate and key files of name in directory.
func GetPaths(directory, name string) (certificatePath, keyPath string) {
	base := filepath.Join(directory, name)
	return base + ".crt", base + ".key"
}

// CreateAuthority writes a new CA to directory. It never overwrites a file.
func CreateAuthority(directory string, lifetime time.Duration) error {
	return createAuthority(directory, validity{defaultBackdating, lifetime})
}

// CreateSet writes a CA, a certificate for the node host and one for an administrator. They are valid
// for period before and after the present.
func CreateSet(directory, host, administratorName string, period time.Duration) error {
	both := validity{period, period}
	if err := createAuthority(directory, both); err != nil {
		return err
	}
	return errors.Join(createLeaf(directory, host, RoleNode, []string{host}, both), createLeaf(directory, administratorName, RoleAdmin, nil, both))
}

// defaultBackdating allows for clock skew between machines.
const defaultBackdating = 24 * time.Hour

// validity is relative to the present.
type validity struct{ backdating, lifetime time.Duration }

func createAuthority(directory string, period validity) error {
	if err := fsync.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "rootdiff CA " + rand.Text()[:8]},
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}
	return writeCertificate(directory, AuthorityName, template, period, nil)
}

// Create writes a certificate for role, signed by the CA in directory. hosts are a node's names and
// IP addresses. It never overwrites a file.
func Create(directory, name string, role Role, hosts []string, lifetime time.Duration) error {
	return createLeaf(directory, name, role, hosts, validity{defaultBackdating, lifetime})
}

func createLeaf(directory, name string, role Role, hosts []string, period validity) error {
	authority, err := tls.LoadX509KeyPair(GetPaths(directory, AuthorityName))
	if err != nil {
		return fmt.Errorf("load the CA: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role == RoleNode {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return writeCertificate(directory, name, template, period, &authority)
}

// writeCertificate signs template with issuer, or with its own new key if issuer is nil.
func writeCertificate(directory, name string, template *x509.Certificate, period validity, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	parent, signer := template, crypto.PrivateKey(key)
	if issuer != nil {
		parent, signer = issuer.Leaf, issuer.PrivateKey
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-period.backdating), time.Now().Add(period.lifetime)
	certificateBytes, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return err
	}
	keyBytes, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	certificatePath, keyPath := GetPaths(directory, name)
	if err := writeNewPEM(certificatePath, 0o644, trust.CertificateBlockType, certificateBytes); err != nil {
		return err
	}
	if err := writeNewPEM(keyPath, 0o600, "PRIVATE KEY", keyBytes); err != nil {
		return errors.Join(err, os.Remove(certificatePath))
	}
	return fsync.SyncReadableDirectory(vfs.Default, directory)
}

func writeNewPEM(path string, mode os.FileMode, blockType string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: data}), file.Sync(), file.Close())
}
