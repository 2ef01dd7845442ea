package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

const (
	replicaCount = 3
	startTimeout = time.Minute
)

// store implements bench.Store.
type store struct {
	config    *config
	retention time.Duration
	// endpoints has each shard's primary and then its replicas.
	endpoints    []string
	version      string
	directory    string
	processes    []*localcluster.Process
	reservations []io.Closer

	mutex      sync.Mutex
	exitErrors []error
}

// startStore is the bench.Driver.
func (c *config) startStore(ctx context.Context, spec bench.ClusterSpec) (_ bench.Store, err error) {
	s := &store{config: c, retention: cmp.Or(spec.Retention, c.Retention), endpoints: spec.Endpoints}
	if len(spec.Endpoints) > 0 {
		return s, nil
	}
	s.directory, err = os.MkdirTemp(c.WorkDirectory, "valkey-servers-")
	if err != nil {
		return nil, err
	}
	for index := 0; err == nil && index < replicaCount*min(c.primaryCount, spec.ShardCount); index++ {
		err = s.startServer(index)
	}
	if err == nil {
		err = s.waitUntilReplicated(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, s.Err(), s.Close())
	}
	return s, nil
}

func (s *store) getShardCount() int { return len(s.endpoints) / replicaCount }

func (s *store) getEndpoint(shard uint32, replica int) string {
	return s.endpoints[int(shard)*replicaCount+replica]
}

func (s *store) startServer(index int) error {
	port, reservation, err := localcluster.ReservePort()
	if err != nil {
		return err
	}
	s.reservations, s.endpoints = append(s.reservations, reservation), append(s.endpoints, net.JoinHostPort("127.0.0.1", strconv.Itoa(port)))
	directory := filepath.Join(s.directory, fmt.Sprint("server", index))
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	argv := []string{s.config.serverPath, "--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--dir", directory,
		"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--repl-diskless-sync-delay", "0", "--shutdown-on-sigterm", "nosave now force",
		// A replica that lags during the load must not be dropped and copied again.
		"--client-output-buffer-limit", "replica 0 0 0", "--maxmemory", fmt.Sprint(int64(s.config.MaxNodeMemory))}
	if index%replicaCount > 0 {
		host, primaryPort, _ := net.SplitHostPort(s.getEndpoint(uint32(index/replicaCount), 0)) // It was joined above.
		argv = append(argv, "--replicaof", host, primaryPort)
	}
	logPath := directory + ".log"
	process, err := localcluster.StartProcess(slices.Concat(argv, s.config.serverArguments), s.config.NodeEnvironment, logPath, func(cause error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.exitErrors = append(s.exitErrors, fmt.Errorf("server %d exited (%w); its log ends with:\n%s", index, cause, localcluster.Node{LogPath: logPath}.ReadLogTail()))
	})
	if err == nil {
		s.processes = append(s.processes, process)
	}
	return err
}

func (s *store) waitUntilReplicated(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for shard := range uint32(s.getShardCount()) {
		info := readInfo(ctx, s.getEndpoint(shard, 0))
		for ; strings.Count(info, "state=online") < replicaCount-1; info = readInfo(ctx, s.getEndpoint(shard, 0)) {
			if err := cmp.Or(s.Err(), wait.SleepOrError(ctx, 20*time.Millisecond)); err != nil {
				return fmt.Errorf("wait for the replicas of shard %d: %w", shard, err)
			}
		}
		_, rest, _ := strings.Cut(info, "valkey_version:")
		s.version, _, _ = strings.Cut(rest, "\r")
	}
	return nil
}

// readInfo returns "" until the server answers.
func readInfo(ctx context.Context, endpoint string) string {
	server, err := newClient(endpoint, nil)
	if err != nil {
		return ""
	}
	defer server.Close()
	info, _ := server.Do(ctx, server.B().Info().Build()).ToString()
	return info
}

func (s *store) GetInfo() bench.StoreInfo {
	return bench.StoreInfo{Name: "valkey " + s.version, Endpoints: s.endpoints, Retention: s.retention,
		NodeCount: len(s.endpoints), ShardCount: s.getShardCount(), ReplicaCount: replicaCount}
}

// ReadUsage leaves out the child processes that rewrite the append-only files.
func (s *store) ReadUsage(context.Context) (total bench.Usage, _ error) {
	for _, process := range s.processes {
		usage, err := process.ReadUsage()
		if err != nil {
			return total, err
		}
		total.CPUTime, total.MaxRSSBytes = total.CPUTime+usage.CPUTime, max(total.MaxRSSBytes, usage.RSSBytes)
	}
	return total, nil
}

func (s *store) ReadCounters(context.Context) (map[string]float64, error) { return nil, nil }

func (s *store) CaptureProfiles(context.Context, string, time.Duration) error {
	return errors.New("--profile-dir needs servers that are written in Go")
}

// GetCluster returns nil, because nothing promotes a replica.
func (s *store) GetCluster() bench.Cluster { return nil }

func (s *store) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return errors.Join(s.exitErrors...)
}

// Close lets each server end its child process, which would otherwise go on writing to the directory.
func (s *store) Close() error {
	var stoppers sync.WaitGroup
	for _, process := range s.processes {
		stoppers.Go(func() { _ = process.Terminate() }) // It kills a server that does not stop.
	}
	stoppers.Wait()
	for _, reservation := range s.reservations {
		_ = reservation.Close()
	}
	return os.RemoveAll(s.directory)
}
