//go:build cluster

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/client"
)

const (
	waitTimeout   = time.Minute
	pollInterval  = 50 * time.Millisecond
	writerCount   = 8
	repeatMessage = "already charged"
)

func buildProgram(t *testing.T, sourceDirectory string) string {
	path := filepath.Join(t.TempDir(), "program")
	output, err := exec.Command("go", "build", "-C", sourceDirectory, "-o", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// startCluster runs "rootdiff dev" and returns the process ID of each node by node ID.
func startCluster(t *testing.T, binary string) (endpoints []string, processIDs map[uint32]int) {
	for range 5 { // The ports may be in use.
		command := exec.Command(binary, "dev", "--output", "json", "--shards", "8", "--base-port", strconv.Itoa(8100+6*rand.IntN(300)))
		command.Stderr = os.Stderr
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		t.Cleanup(func() {
			_ = command.Process.Signal(syscall.SIGTERM)
			_ = command.Wait()
		})
		var cluster struct {
			Nodes []struct {
				ID          uint32
				PID         int
				GRPCAddress string `json:"grpc_address"`
			}
		}
		if json.NewDecoder(output).Decode(&cluster) != nil {
			continue
		}
		processIDs = map[uint32]int{}
		for _, node := range cluster.Nodes {
			endpoints, processIDs[node.ID] = append(endpoints, node.GRPCAddress), node.PID
		}
		return endpoints, processIDs
	}
	t.Fatal("rootdiff dev failed 5 times")
	return nil, nil
}

// fixture is a cluster, a database and the deliveries that the cluster has acknowledged.
type fixture struct {
	*testing.T
	billingCommand []string
	store          *client.Client
	accounts       *ledger
	logFile        *os.File
	deliveryCount  atomic.Int32
}

func newDelivery(index int32) delivery {
	return delivery{ParcelID: fmt.Sprintf("FW%07d", index), Customer: fmt.Sprintf("customer-%d", index%7), AmountCents: index}
}

// deliverParcel overwrites the status at once, so that a consumer of statuses would miss the delivery.
func (f *fixture) deliverParcel() error {
	ctx, cancel := context.WithTimeout(f.Context(), waitTimeout)
	defer cancel()
	event := newDelivery(f.deliveryCount.Add(1))
	if err := recordDelivery(ctx, f.store, event); err != nil {
		return err
	}
	if _, err := f.store.Put(ctx, []byte(event.formatStatusKey()), []byte("returned")); err != nil {
		return err
	}
	return recordDelivery(ctx, f.store, event)
}

func (f *fixture) runUnderLoad(action func()) {
	var writers errgroup.Group
	var isStopped atomic.Bool
	for range writerCount {
		writers.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				err = f.deliverParcel()
			}
			return err
		})
	}
	defer func() {
		isStopped.Store(true)
		require.NoError(f, writers.Wait())
	}()
	action()
}

// startInstance returns a function that sends SIGKILL, and fails the test if the instance had exited.
func (f *fixture) startInstance(group string) (killInstance func()) {
	command := exec.CommandContext(f.Context(), f.billingCommand[0], slices.Concat(f.billingCommand[1:], []string{"-group", group, "run"})...)
	command.Stderr = f.logFile
	require.NoError(f, command.Start())
	return func() {
		require.NoError(f, command.Process.Kill())
		require.EqualError(f, command.Wait(), "signal: killed")
	}
}

func (f *fixture) readLog() string {
	data, err := os.ReadFile(f.logFile.Name())
	require.NoError(f, err)
	return string(data)
}

// waitUntil polls condition on the test's goroutine.
func (f *fixture) waitUntil(description string, condition func() bool) {
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(f, time.Now().Before(deadline), "timeout while waiting for %s", description)
	}
}

func (f *fixture) countCharges() (chargeCount int) {
	require.NoError(f, f.accounts.database.QueryRow(`SELECT COUNT(*) FROM charges`).Scan(&chargeCount))
	return chargeCount
}

// requireExactCharges waits until the stored cursors reach the current roots, and then compares every charge.
func (f *fixture) requireExactCharges() {
	roots, err := f.store.ListShards(f.Context())
	require.NoError(f, err)
	for _, root := range roots {
		f.waitUntil(fmt.Sprintf("the cursor of shard %d", root.Shard), func() bool {
			cursors, err := f.accounts.loadCursors(f.Context())
			require.NoError(f, err)
			info, err := client.ParseCursor(cursors[root.Shard])
			return err == nil && info.Root == root.Root
		})
	}
	rows, err := f.accounts.database.Query(`SELECT parcel_id, customer, amount_cents FROM charges ORDER BY parcel_id`)
	require.NoError(f, err)
	defer rows.Close()
	var chargeCount int32
	for rows.Next() {
		var actual delivery
		require.NoError(f, rows.Scan(&actual.ParcelID, &actual.Customer, &actual.AmountCents))
		chargeCount++
		require.Equal(f, newDelivery(chargeCount), actual)
	}
	require.NoError(f, rows.Err())
	require.Equal(f, f.deliveryCount.Load(), chargeCount)
}

func TestDeliveryCanBeRepeatedWithoutTheReadRight(t *testing.T) {
	binary := buildProgram(t, "../../cmd/rootdiff")
	endpoints, _ := startCluster(t, binary)
	token, err := exec.Command(binary, "token", "create", "scanner", "--rights", "write", "--endpoints", endpoints[0], "--timeout", waitTimeout.String()).Output()
	require.NoError(t, err)
	store, err := client.New(client.Config{Endpoints: endpoints, Token: strings.TrimSpace(string(token)), Timeout: waitTimeout})
	require.NoError(t, err)
	defer store.Close()

	event := newDelivery(1)
	require.NoError(t, recordDelivery(t.Context(), store, event))
	require.NoError(t, recordDelivery(t.Context(), store, event))
	event.AmountCents++
	require.ErrorContains(t, recordDelivery(t.Context(), store, event), "already has a different delivery")
}

func TestExactlyOnceUnderFaults(t *testing.T) {
	rootdiffBinary, billingBinary := buildProgram(t, "../../cmd/rootdiff"), buildProgram(t, ".")
	runOnEachDatabase(t, func(t *testing.T, dataSourceName string, accounts *ledger) {
		endpoints, processIDs := startCluster(t, rootdiffBinary)
		store, err := client.New(client.Config{Endpoints: endpoints})
		require.NoError(t, err)
		defer store.Close()
		logFile, err := os.Create(filepath.Join(t.TempDir(), "billing.log"))
		require.NoError(t, err)
		defer logFile.Close()
		f := &fixture{T: t, store: store, accounts: accounts, logFile: logFile,
			billingCommand: []string{billingBinary, "-endpoints", strings.Join(endpoints, ","), "-database", dataSourceName}}
		defer func() {
			if t.Failed() {
				t.Log(f.readLog())
			}
		}()

		// Two members share the shards, and an instance in another group competes with them for every cursor. All
		// are killed at random, and shard 0 loses its leader in the middle.
		groups := []string{"billing", "billing", "competitor"}
		random := rand.New(rand.NewPCG(1, 2))
		instances := []func(){f.startInstance(groups[0]), f.startInstance(groups[1]), f.startInstance(groups[2])}
		f.runUnderLoad(func() {
			f.waitUntil("a cursor conflict", func() bool { return strings.Contains(f.readLog(), errCursorMoved.Error()) })
			for round := range 40 {
				if round == 20 {
					roots, err := store.ListShards(t.Context(), 0)
					require.NoError(t, err)
					require.Contains(t, processIDs, roots[0].Leader)
					require.NoError(t, syscall.Kill(processIDs[roots[0].Leader], syscall.SIGKILL))
				}
				time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
				index := random.IntN(len(instances))
				instances[index]()
				instances[index] = f.startInstance(groups[index])
			}
			deliveryCount := int(f.deliveryCount.Load())
			f.waitUntil("charges after the failover", func() bool { return f.countCharges() > deliveryCount+100 })
		})
		f.requireExactCharges()

		// The last member takes over every shard.
		instances[1]()
		instances[2]()
		f.runUnderLoad(func() { time.Sleep(500 * time.Millisecond) })
		f.requireExactCharges()
		require.NotContains(t, f.readLog(), repeatMessage, "the cursor swap alone must prevent repeats outside a resnapshot")
		instances[0]()

		// The cursors expire during an outage.
		output, err := exec.Command(rootdiffBinary, "cluster", "set", "--endpoints", strings.Join(endpoints, ","), "--retention", "5s", "--force").CombinedOutput()
		require.NoError(t, err, "%s", output)
		cursors, err := accounts.loadCursors(t.Context())
		require.NoError(t, err)
		f.runUnderLoad(func() {
			for shard, cursor := range cursors {
				f.waitUntil(fmt.Sprintf("the cursor of shard %d to expire", shard), func() bool {
					options := client.DiffOptions{Shard: shard, From: cursor, Prefixes: [][]byte{[]byte(deliveryPrefix)}}
					return errors.Is(store.Diff(t.Context(), options, func(client.Page) error { return nil }), client.ErrResnapshotRequired)
				})
			}
		})
		chargeCount := f.countCharges()
		killInstance := f.startInstance("billing")
		f.waitUntil("the first snapshot batch", func() bool { return f.countCharges() > chargeCount })
		killInstance()
		instances = []func(){f.startInstance("billing"), f.startInstance("billing")}
		f.requireExactCharges()
		for _, killInstance := range instances {
			killInstance()
		}
		require.Contains(t, f.readLog(), repeatMessage)
		t.Logf("%d deliveries, %d cursor conflicts", f.deliveryCount.Load(), strings.Count(f.readLog(), errCursorMoved.Error()))

		output, err = exec.Command(billingBinary, append(f.billingCommand[1:], "deliver", newDelivery(1).ParcelID, "other", "5")...).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "already has a different delivery")
	})
}
