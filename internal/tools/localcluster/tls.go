package localcluster

import (
	"crypto/tls"
	"path/filepath"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
)

const (
	certificateHost   = "127.0.0.1"
	administratorName = "administrator"
	// certificateValidity applies before and after the present, so that a node with a wrong clock accepts the certificates.
	certificateValidity = 365 * 24 * time.Hour
)

// createCertificates writes a CA, one certificate for all nodes and one for an administrator.
func (c *Cluster) createCertificates() (err error) {
	if err := certificate.CreateSet(c.getCertificateDirectory(), certificateHost, administratorName, certificateValidity); err != nil {
		return err
	}
	c.administratorTLS, err = c.getCertificateFiles(administratorName).Load()
	return err
}

func (c *Cluster) getCertificateDirectory() string { return filepath.Join(c.config.Directory, "certs") }

func (c *Cluster) getCertificateFiles(name string) (files certificate.Files) {
	files.Authority, _ = certificate.GetPaths(c.getCertificateDirectory(), certificate.AuthorityName)
	files.Certificate, files.Key = certificate.GetPaths(c.getCertificateDirectory(), name)
	return files
}

// formatTLSFlags returns the flags with which a command presents the certificate of name. It is empty without Config.TLS.
func (c *Cluster) formatTLSFlags(name string) []string {
	if !c.config.TLS {
		return nil
	}
	files := c.getCertificateFiles(name)
	return []string{"--cacert", files.Authority, "--cert", files.Certificate, "--key", files.Key}
}

// GetAdministratorFiles returns the files of an administrator's certificate, or the zero value without Config.TLS.
func (c *Cluster) GetAdministratorFiles() certificate.Files {
	if !c.config.TLS {
		return certificate.Files{}
	}
	return c.getCertificateFiles(administratorName)
}

// GetAdministratorTLS returns a configuration with an administrator's certificate, or nil without Config.TLS.
func (c *Cluster) GetAdministratorTLS() *tls.Config { return c.administratorTLS.Clone() }
