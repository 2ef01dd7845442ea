package main

import (
	"crypto/tls"
	"net"
	"os"
	"strings"

	"github.com/fourwinds-freight/rootdiff/client"
)

// loadClientConfig returns the endpoints and credentials that the global flags name.
func (g *globalFlags) loadClientConfig() (config client.Config, err error) {
	config = client.Config{Endpoints: g.endpoints, ClusterID: g.clusterID, Timeout: g.timeout, Zone: g.zone, Token: os.Getenv("ROOTDIFF_TOKEN")}
	config.TLSFiles, config.TokenFile = g.tlsFiles, g.tokenPath
	for _, endpoint := range g.endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return config, newUsageError("--endpoints has %q, expected HOST:PORT", endpoint)
		}
	}
	if g.tokenPath != "" {
		data, err := os.ReadFile(g.tokenPath)
		if err != nil {
			return config, newUsageError("--token-file: %v", err)
		}
		config.Token = string(data)
		if strings.TrimSpace(config.Token) == "" {
			return config, newUsageError("--token-file %s is empty", g.tokenPath)
		}
	}
	config.Token = strings.TrimSpace(config.Token)
	if !g.tlsFiles.IsEmpty() {
		var tlsConfig *tls.Config
		tlsConfig, err = g.tlsFiles.Load()
		if err != nil {
			return config, newUsageError("%v", err)
		}
		config.TLS = tlsConfig
	}
	return config, nil
}

// newClient returns a client that the caller must close.
func (g *globalFlags) newClient() (*client.Client, error) {
	config, err := g.loadClientConfig()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}
