package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/version"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const (
	replicaCount = 3
	// maxExtraOperationCount covers a retry's fence, a nested transaction, and an atomic batch beyond --batch-size.
	maxExtraOperationCount = 8
	startTimeout           = 2 * time.Minute
)

// member is one etcd server.
type member struct {
	// node is the index of the simulated machine, whose members fail together.
	node                                int
	name, endpoint, peerURL             string
	dataDirectory, logPath, httpAddress string
	argv                                []string
	statusClient                        *clientv3.Client

	// store.mutex guards these.
	process        *localcluster.Process
	earlierCPUTime time.Duration
}

// store implements bench.Store. A shard is a cluster.
type store struct {
	config      *config
	nodeCount   int
	directory   string
	environment []string
	clusters    [][]*member
	rangeReads  []*semaphore.Weighted // Indexed by cluster.
	members     []*member
	closers     []io.Closer
	watchdog    *localcluster.Process
	// hasNodeAddresses is true if each node has its own IP address; see isolation.go.
	hasNodeAddresses bool

	mutex      sync.Mutex // Never held while waiting for a process.
	exitErrors []error
}

// startStore is the bench.Driver.
func (c *config) startStore(ctx context.Context, spec bench.ClusterSpec) (_ bench.Store, err error) {
	if spec.ZoneCount > 0 {
		return nil, errors.New("the etcd driver has no zones, so large-cluster is unsupported")
	}
	if spec.NeedsIsolation {
		if err := prepareNetwork(); err != nil {
			return nil, err
		}
	}
	s := &store{config: c, nodeCount: spec.NodeCount, hasNodeAddresses: spec.NeedsIsolation}
	if len(spec.Endpoints) > 0 {
		return s, s.attachClusters(spec.Endpoints)
	}
	s.directory, err = os.MkdirTemp(c.WorkDirectory, "etcd-clusters-")
	if err != nil {
		return nil, err
	}
	if err := s.startClusters(ctx, min(c.clusterCount, spec.ShardCount)); err != nil {
		return nil, errors.Join(err, s.Err(), s.Close())
	}
	return s, nil
}

// attachClusters prepares s for connections to members that another process has started.
func (s *store) attachClusters(endpoints []string) error {
	for _, endpoint := range endpoints {
		if err := s.addMember(&member{endpoint: endpoint}); err != nil {
			return errors.Join(err, s.Close())
		}
	}
	return nil
}

// addMember adds m to the last cluster, or to a new one if that is complete.
func (s *store) addMember(m *member) (err error) {
	m.statusClient, err = newClient([]string{m.endpoint}, nil)
	if err != nil {
		return err
	}
	s.closers, s.members = append(s.closers, m.statusClient), append(s.members, m)
	s.clusters = slices.Collect(slices.Chunk(s.members, replicaCount))
	return nil
}

func (s *store) startClusters(ctx context.Context, clusterCount int) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if err := s.startWatchdog(executable); err != nil {
		return err
	}
	coreCount := min(max(4, runtime.NumCPU()/clusterCount), runtime.NumCPU())
	s.environment = append([]string{
		fmt.Sprint("GOMAXPROCS=", coreCount), "GOGC=200", fmt.Sprint("GOMEMLIMIT=", int64(s.config.MaxNodeMemory)*3/4),
	}, s.config.NodeEnvironment...)
	for cluster := range clusterCount {
		s.rangeReads = append(s.rangeReads, semaphore.NewWeighted(maxRangeReadsPerCluster))
		if err := s.addCluster(executable, cluster); err != nil {
			return err
		}
	}
	for _, m := range s.members {
		if err := s.startMember(m); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return s.WaitUntilReplicated(ctx)
}

func (s *store) addCluster(executable string, cluster int) error {
	var members []*member
	var peers []string
	for replica := range replicaCount {
		node, host := (cluster+replica)%s.nodeCount, "127.0.0.1"
		if s.hasNodeAddresses {
			host = formatNodeAddress(node)
		}
		var addresses [3]string
		for index := range addresses {
			port, reservation, err := localcluster.ReservePort()
			if err != nil {
				return err
			}
			s.closers, addresses[index] = append(s.closers, reservation), net.JoinHostPort(host, strconv.Itoa(port))
		}
		name := fmt.Sprintf("cluster%d-member%d", cluster, replica)
		m := &member{
			node: node, name: name, endpoint: addresses[0], peerURL: "http://" + addresses[1], httpAddress: addresses[2],
			dataDirectory: filepath.Join(s.directory, name), logPath: filepath.Join(s.directory, name+".log"),
		}
		if err := s.addMember(m); err != nil {
			return err
		}
		members, peers = append(members, m), append(peers, name+"="+m.peerURL)
	}
	for _, m := range members {
		m.argv = append([]string{
			executable, memberSubcommand, "--name", m.name, "--data-dir", m.dataDirectory, "--log-level", "error",
			"--listen-client-urls", "http://" + m.endpoint, "--advertise-client-urls", "http://" + m.endpoint,
			// A separate HTTP port lets gRPC use its own server, without connection multiplexing.
			"--listen-client-http-urls", "http://" + m.httpAddress, "--enable-pprof",
			"--listen-peer-urls", m.peerURL, "--initial-advertise-peer-urls", m.peerURL,
			"--initial-cluster", strings.Join(peers, ","), "--initial-cluster-token", members[0].peerURL,
			"--quota-backend-bytes", fmt.Sprint(32 << 30), "--max-request-bytes", fmt.Sprint(2 * maxTransactionBytes),
			"--max-txn-ops", fmt.Sprint(s.config.batchSize + maxExtraOperationCount),
			// The write-ahead log makes writes durable, so the backend can commit rarely.
			"--backend-batch-interval", "500ms", "--backend-batch-limit", "50000",
			// Entries are transactions of about 30 KB, and those kept for followers stay in memory.
			"--snapshot-catchup-entries", "2000", "--max-wals", "2",
			"--auto-compaction-mode", "periodic", "--auto-compaction-retention", s.config.Retention.String(),
			"--feature-gates", fmt.Sprint("SetMemberLocalAddr=", s.hasNodeAddresses),
			"--warning-apply-duration", "1m", "--warning-unary-request-duration", "1m",
		}, s.config.memberArguments...)
	}
	return nil
}

func (s *store) startMember(m *member) error {
	started, err := localcluster.StartProcess(m.argv, s.environment, m.logPath, func(cause error) {
		s.reportFailure(fmt.Errorf("%s exited (%w); its log ends with:\n%s", m.name, cause, localcluster.Node{LogPath: m.logPath}.ReadLogTail()))
	})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if m.process != nil {
		usage, _ := m.process.ReadUsage() // It cannot fail after the exit.
		m.earlierCPUTime += usage.CPUTime
	}
	m.process = started
	return nil
}

func (s *store) getProcess(m *member) *localcluster.Process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return m.process
}

func (s *store) reportFailure(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.exitErrors = append(s.exitErrors, err)
}

func (s *store) GetInfo() bench.StoreInfo {
	return bench.StoreInfo{Endpoints: listEndpoints(s.members), Name: "etcd " + version.Version, NodeCount: s.nodeCount, ShardCount: len(s.clusters), ReplicaCount: replicaCount}
}

func (s *store) ReadUsage(context.Context) (total bench.Usage, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, m := range s.members {
		usage, _ := m.process.ReadUsage() // This leaves out a member that exits meanwhile.
		total.CPUTime += m.earlierCPUTime + usage.CPUTime
		total.MaxRSSBytes = max(total.MaxRSSBytes, usage.RSSBytes)
	}
	return total, nil
}

func (s *store) ReadCounters(ctx context.Context) (map[string]float64, error) {
	counters := map[string]float64{}
	for _, m := range s.members {
		status, err := m.readStatus(ctx)
		if err != nil {
			return nil, err
		}
		counters[bench.RetainedBytesCounter] += float64(status.DbSizeInUse)
		if status.Leader == status.Header.MemberId {
			counters["proposals"] += float64(status.RaftIndex)
			counters["elections"] += float64(status.RaftTerm)
		}
	}
	return counters, nil
}

// CaptureProfiles profiles the members of the first cluster.
func (s *store) CaptureProfiles(ctx context.Context, directory string, duration time.Duration) error {
	var addresses []string
	for _, m := range s.clusters[0] {
		addresses = append(addresses, m.httpAddress)
	}
	return bench.SaveProfiles(ctx, bench.HTTPClient{}, addresses, directory, duration)
}

func (s *store) GetCluster() bench.Cluster { return s }

func (s *store) Err() error {
	if err := s.readWatchdogError(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return errors.Join(s.exitErrors...)
}

func (s *store) Close() error {
	var killers sync.WaitGroup
	for _, m := range s.members {
		killers.Go(s.getProcess(m).Kill)
	}
	killers.Wait()
	s.watchdog.Kill()
	for _, closer := range s.closers {
		_ = closer.Close()
	}
	return os.RemoveAll(s.directory)
}

func listEndpoints(members []*member) (endpoints []string) {
	for _, m := range members {
		endpoints = append(endpoints, m.endpoint)
	}
	return endpoints
}
