package server

import (
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
)

// Config configures a node. The flags of "rootdiff serve" describe the fields.
type Config struct {
	DataDirectory, MarkerDirectory   string
	ListenAddress, HTTPListenAddress string
	AdvertiseAddress                 string
	SourceAddress                    net.IP
	Site, Zone                       string
	JoinAddresses                    []string
	CacheBytes, MemoryLimitBytes     int64
	ScrubPeriod, ErasureDelay        time.Duration
	RepairBytesPerSecond             int64
	TLS                              certificate.Files
	AllowInsecure                    bool
	AllowedOrigins                   []string
	// ClusterID, unless zero, is the only cluster that the node may belong to.
	ClusterID [16]byte
	// Release is the version of the program.
	Release string
	Logger  *slog.Logger
	// Environment is nil for that of the operating system.
	Environment *Environment
}

// GetDefaultMarkerDirectory returns a directory that a reboot empties.
func GetDefaultMarkerDirectory() string {
	parent := os.TempDir()
	if runtime.GOOS == "linux" {
		parent = "/dev/shm"
	}
	return filepath.Join(parent, fmt.Sprintf("rootdiff-%d", os.Getuid()))
}

func newConfigError(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, format, arguments...)
}

// validate refuses unsafe settings and fills in default addresses.
func (c *Config) validate() error {
	if c.DataDirectory == "" {
		return newConfigError("--data-dir is required")
	}
	if err := wire.ValidateSite(c.Site); err != nil {
		return err
	}
	if c.ScrubPeriod < time.Second || c.RepairBytesPerSecond <= 0 {
		return newConfigError("expected a --scrub-period of at least 1s and a positive --repair-rate, actual %s and %d", c.ScrubPeriod, c.RepairBytesPerSecond)
	}
	if c.ErasureDelay != 0 && c.ErasureDelay < minErasureDelay {
		return newConfigError("--erasure-delay is %s, expected at least %s, or 0 for the retention period", c.ErasureDelay, minErasureDelay)
	}
	dataPath, _ := filepath.Abs(c.DataDirectory)
	markerPath, _ := filepath.Abs(c.MarkerDirectory)
	if relative, err := filepath.Rel(dataPath, markerPath); err == nil && filepath.IsLocal(relative) {
		return newConfigError("--marker-dir %s is inside --data-dir %s, so a restored copy would pass as current", c.MarkerDirectory, c.DataDirectory)
	}
	if c.AdvertiseAddress == "" {
		c.AdvertiseAddress = c.ListenAddress
	}
	if c.HTTPListenAddress == "" {
		host, portText, _ := net.SplitHostPort(c.ListenAddress)
		port, _ := strconv.Atoi(portText)
		c.HTTPListenAddress = net.JoinHostPort(host, strconv.Itoa(port+1))
	}
	for _, address := range append([]string{c.ListenAddress, c.HTTPListenAddress, c.AdvertiseAddress}, c.JoinAddresses...) {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return newConfigError("expected HOST:PORT: %v", err)
		}
	}
	for _, address := range []string{c.ListenAddress, c.HTTPListenAddress} {
		if c.TLS.IsEmpty() && !c.AllowInsecure && !rpc.IsLoopback(address) {
			return newConfigError("listening on %s, beyond loopback, needs --cacert, --cert and --key (see \"rootdiff cert\"), or --insecure to let anyone read and write", address)
		}
	}
	if host, port, _ := net.SplitHostPort(c.AdvertiseAddress); host == "" || net.ParseIP(host).IsUnspecified() || port == "0" {
		return newConfigError("other nodes cannot dial %q: set --advertise HOST:PORT", c.AdvertiseAddress)
	}
	for _, origin := range c.AllowedOrigins {
		if parsed, err := url.Parse(origin); err != nil || parsed.Host == "" || origin != parsed.Scheme+"://"+parsed.Host {
			return newConfigError("--allow-origin is %q, expected SCHEME://HOST[:PORT]", origin)
		}
	}
	return nil
}

func (c *Config) getAdvertisedHost() string {
	host, _, _ := net.SplitHostPort(c.AdvertiseAddress)
	return host
}

// getAdvertisedHTTPAddress returns the HTTP listen address, with the advertised host if it names none.
func (c *Config) getAdvertisedHTTPAddress() string {
	host, port, _ := net.SplitHostPort(c.HTTPListenAddress)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = c.getAdvertisedHost()
	}
	return net.JoinHostPort(host, port)
}
