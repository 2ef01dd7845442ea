package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

const (
	statusTimeout = 2 * time.Second
	pollInterval  = 20 * time.Millisecond
)

func (m *member) readStatus(ctx context.Context) (*clientv3.StatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request := clientv3.NewMaintenanceFromMaintenanceClient(clientv3.RetryMaintenanceClient(m.statusClient, m.statusClient.ActiveConnection()), m.statusClient)
	return request.Status(ctx, m.endpoint)
}

// findLeader returns the first member of a cluster to answer that it leads. It does not
// ask excluded, which may be nil.
func (s *store) findLeader(ctx context.Context, cluster int, excluded *member) (*member, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	leaders := make(chan *member, replicaCount)
	for _, m := range s.clusters[cluster] {
		if m == excluded {
			continue
		}
		go func() {
			for isPolling := true; isPolling; isPolling = wait.Sleep(ctx, pollInterval) {
				if status, err := m.readStatus(ctx); err == nil && status.Leader == status.Header.MemberId {
					leaders <- m
					return
				}
			}
		}()
	}
	select {
	case leader := <-leaders:
		return leader, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("cluster %d has no leader: %w", cluster, ctx.Err())
	}
}

func (s *store) forEachMember(node int, action func(*member) error) (err error) {
	for _, m := range s.members {
		if m.node == node {
			err = errors.Join(err, action(m))
		}
	}
	return err
}

func (s *store) Kill(node int) {
	_ = s.forEachMember(node, func(m *member) error { s.getProcess(m).Kill(); return nil })
}

func (s *store) Restart(node int) error {
	s.Kill(node)
	return s.forEachMember(node, s.startMember)
}

func (s *store) Pause(node int) error {
	return s.forEachMember(node, func(m *member) error { return s.getProcess(m).Pause() })
}

func (s *store) Resume(node int) error {
	return s.forEachMember(node, func(m *member) error { return s.getProcess(m).Resume() })
}

func (s *store) WaitUntilReady(ctx context.Context) error {
	for cluster := range s.clusters {
		if _, err := s.findLeader(ctx, cluster, nil); err != nil {
			return err
		}
	}
	return nil
}

// WaitUntilReplicated waits until each member has served a linearizable read.
func (s *store) WaitUntilReplicated(ctx context.Context) error {
	for _, m := range s.members {
		if err := retry(ctx, func(ctx context.Context) error {
			_, err := m.statusClient.Get(ctx, "ready")
			return err
		}); err != nil {
			return fmt.Errorf("%s is not current: %w", m.name, err)
		}
	}
	return nil
}

func (s *store) ListDataDirectories() (directories []string) {
	for _, m := range s.members {
		directories = append(directories, m.dataDirectory)
	}
	return directories
}

// retry calls attempt until it succeeds or ctx ends, and returns its last error.
func retry(ctx context.Context, attempt func(context.Context) error) error {
	for {
		if err := attempt(ctx); err == nil || !wait.Sleep(ctx, pollInterval) {
			return err
		}
	}
}
