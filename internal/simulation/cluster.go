package simulation

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/node/server"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/rpc"
	"github.com/fourwinds-freight/rootdiff/internal/security/certificate"
	"github.com/fourwinds-freight/rootdiff/internal/simulation/network"
	"github.com/fourwinds-freight/rootdiff/internal/testing/check"
	"github.com/fourwinds-freight/rootdiff/internal/testing/linkfault"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const (
	// nodeHost is the host of every simulated address. No socket is opened on it.
	nodeHost          = "127.0.0.1"
	administratorName = "administrator"
	// certificateValidity applies before and after the present, and exceeds every jump of a clock.
	certificateValidity = 365 * 24 * time.Hour
)

// Config describes a cluster. The zero value has 4 nodes, 4 shards, 3 replicas and the product's default settings.
type Config struct {
	NodeCount, ShardCount, ReplicaCount int
	Retention, RepairGrace              time.Duration
	// Sites has the site of each node, by index. The first is the primary site. An added node is in the site of the last.
	Sites []string
	// Zones are assigned to the nodes in turn.
	Zones []string
	// AllowsPanics makes the panic of a node only an exit. Otherwise it fails the test too, whatever the exit handler does.
	AllowsPanics bool
	// KeepsWriteOrder is that of each disk.Disk.
	KeepsWriteOrder bool
	// ConfigureNode, if set, is called before each start of a node.
	ConfigureNode func(index int, config *server.Config)
}

// Cluster is a simulated cluster. It implements check.Cluster, whose methods inject single faults. Calls that start or end
// the same node must not overlap.
type Cluster struct {
	t        *testing.T
	config   Config
	injector *check.Injector
	// directory holds the logs and the certificates, which are real files.
	directory        string
	faultLog         io.Writer
	administratorTLS *tls.Config
	network          *network.Network
	operatorHost     *network.Host
	clientsHost      *network.Host

	mutex           sync.Mutex // Guards the fields below.
	nodes           []*node
	exitHandler     func(index int, cause error)
	clientHostCount int
}

// StartCluster returns a healthy cluster, which ends with the test. The test fails if a node exits by itself, unless it calls
// SetExitHandler.
func StartCluster(t *testing.T, config Config) *Cluster {
	c := startNodes(t, config)
	require.NoError(t, c.initializeCluster())
	c.WaitUntilHealthy()
	return c
}

// startNodes returns a cluster that is not initialized.
func startNodes(t *testing.T, config Config) *Cluster {
	config.NodeCount, config.ShardCount, config.ReplicaCount = cmp.Or(config.NodeCount, 4), cmp.Or(config.ShardCount, 4), cmp.Or(config.ReplicaCount, 3)
	c := &Cluster{t: t, config: config, directory: GetOutputDirectory(), network: network.New()}
	if _, err := os.Stat(filepath.Join(c.directory, "certificates")); err == nil { // The test has another cluster.
		c.directory, err = os.MkdirTemp(c.directory, "cluster-")
		require.NoError(t, err)
	}
	c.operatorHost, c.clientsHost, c.faultLog = c.network.AddHost(network.Operator), c.network.AddHost(linkfault.Clients), c.createLog("faults.log")
	require.NoError(t, certificate.CreateSet(filepath.Join(c.directory, "certificates"), nodeHost, administratorName, certificateValidity))
	var err error
	c.administratorTLS, err = c.getCertificateFiles(administratorName).Load()
	require.NoError(t, err)
	c.injector = check.NewInjector(c.GetCheckOptions())
	t.Cleanup(func() {
		for index := range c.ListNodes() {
			c.Kill(index)
		}
		assert.NoError(t, c.injector.TakeFailures())
	})
	for range config.NodeCount {
		c.addNode()
	}
	for index := range config.NodeCount {
		require.NoError(t, c.Restart(index))
	}
	return c
}

func (c *Cluster) createLog(name string) *os.File {
	file, err := os.Create(filepath.Join(c.directory, name))
	require.NoError(c.t, err)
	return file
}

func (c *Cluster) getCertificateFiles(name string) (files certificate.Files) {
	files.Authority, _ = certificate.GetPaths(filepath.Join(c.directory, "certificates"), certificate.AuthorityName)
	files.Certificate, files.Key = certificate.GetPaths(filepath.Join(c.directory, "certificates"), name)
	return files
}

func (c *Cluster) initializeCluster() error {
	time.Sleep(time.Second) // The founder contacts each of its seeds.
	connection, err := c.DialNode(0)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	_, err = rootdiffv1.NewAdminClient(connection).Init(ctx, &rootdiffv1.InitRequest{NodeCount: uint32(c.config.NodeCount), Config: &rootdiffv1.ClusterConfig{
		ShardCount: uint32(c.config.ShardCount), ReplicaCount: uint32(c.config.ReplicaCount),
		RetentionMs: uint64(c.config.Retention.Milliseconds()), RepairGraceMs: uint64(c.config.RepairGrace.Milliseconds()),
	}})
	return err
}

// GetCheckOptions returns the options with which check.Record uses the cluster, except for the duration, rate and faults.
func (c *Cluster) GetCheckOptions() check.Options {
	options := check.Options{
		Cluster: c, Seed: GetSeed(), Directory: c.directory, Progress: c.faultLog,
		NodeCount: c.config.NodeCount, ShardCount: c.config.ShardCount, ReplicaCount: c.config.ReplicaCount, Retention: c.config.Retention,
		HasSites: len(c.config.Sites) > 0,
	}
	options.Client.Dial = c.clientsHost.Dial
	return options
}

// InjectFaults injects the named kinds of check.ListFaults, or all, one at a time for about duration, and returns with a healthy
// cluster. It fails the test if the cluster does not recover from one, or a node with intact files logs an error.
// The kinds stalled_reads, stalled_flushes, no_descriptors and frozen_disk need the steady load of check.Record.
func (c *Cluster) InjectFaults(duration time.Duration, kinds ...string) {
	c.t.Helper()
	require.NoError(c.t, c.injector.InjectFaults(c.t.Context(), duration, kinds...))
}

// WaitUntilHealthy returns the status once every member is ready, every replica is current and none is moving.
func (c *Cluster) WaitUntilHealthy() *rootdiffv1.StatusResponse {
	c.t.Helper()
	status, err := c.injector.WaitUntilHealthy(c.t.Context())
	require.NoError(c.t, err)
	return status
}

// CallAdmin repeats call against the members, bypassing network faults. It fails the test if call does not succeed within a minute.
func (c *Cluster) CallAdmin(call func(context.Context, rootdiffv1.AdminClient) error) {
	c.t.Helper()
	require.NoError(c.t, c.injector.CallAdmin(c.t.Context(), call))
}

// GetNetwork implements check.Cluster. Unlike with local processes, its faults affect HTTP too.
func (c *Cluster) GetNetwork() *linkfault.Table { return c.network.Table }

// GetAdministratorTLS implements check.Cluster.
func (c *Cluster) GetAdministratorTLS() *tls.Config { return c.administratorTLS.Clone() }

// DialNode implements check.Cluster.
func (c *Cluster) DialNode(index int) (*grpc.ClientConn, error) {
	options := append(rpc.NewDialOptions(), grpc.WithTransportCredentials(credentials.NewTLS(c.administratorTLS)), grpc.WithContextDialer(c.operatorHost.Dial))
	return grpc.NewClient("passthrough:///"+c.getNode(index).GRPCAddress, options...)
}

// FetchPath implements check.Cluster.
func (c *Cluster) FetchPath(ctx context.Context, index int, path string) ([]byte, error) {
	transport := c.newHTTPTransport(c.operatorHost)
	transport.DisableKeepAlives = true
	return localcluster.FetchURL(ctx, transport, fmt.Sprintf("https://%s%s", c.getNode(index).HTTPAddress, path))
}

func (c *Cluster) newHTTPTransport(host *network.Host) *http.Transport {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) }
	return &http.Transport{TLSClientConfig: c.GetAdministratorTLS(), DialContext: dial}
}
