//go:build postgres && linux

// Package sink tests "rootdiff sink postgres" on real processes. It needs root and Debian's PostgreSQL.
package sink

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const convergenceTimeout = time.Minute

func TestMain(m *testing.M) { clustertest.Main(m) }

// database is a PostgreSQL server that listens only on a socket in its own directory.
type database struct {
	t              testing.TB
	directory, dsn string
	credential     *syscall.Credential
	server         *exec.Cmd
}

func startDatabase(t testing.TB) *database {
	account, err := user.Lookup("postgres")
	require.NoError(t, err)
	userID, _ := strconv.Atoi(account.Uid)
	groupID, _ := strconv.Atoi(account.Gid)
	directory, err := os.MkdirTemp("/tmp", "postgres") // The user postgres may have no access to TMPDIR.
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	require.NoError(t, os.Chown(directory, userID, groupID))
	d := &database{t: t, directory: directory, dsn: "user=postgres host=" + directory, credential: &syscall.Credential{Uid: uint32(userID), Gid: uint32(groupID)}}
	output, err := d.newCommand("initdb", "--auth=trust", "--no-sync", "--encoding=UTF8", "--locale=C.UTF-8").CombinedOutput()
	require.NoError(t, err, "%s", output)
	d.startServer()
	t.Cleanup(d.crashServer)
	return d
}

func (d *database) newCommand(program string, arguments ...string) *exec.Cmd {
	paths, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + program)
	require.NotEmpty(d.t, paths, "PostgreSQL is not installed")
	command := exec.Command(paths[len(paths)-1], append([]string{"-D", d.directory}, arguments...)...)
	command.Dir, command.SysProcAttr = "/", &syscall.SysProcAttr{Credential: d.credential}
	return command
}

func (d *database) startServer() {
	d.server = d.newCommand("postgres", "-c", "listen_addresses=", "-k", d.directory)
	require.NoError(d.t, d.server.Start())
	require.Eventually(d.t, func() bool {
		connection, err := pgx.Connect(d.t.Context(), d.dsn)
		return err == nil && connection.Close(d.t.Context()) == nil
	}, convergenceTimeout, 20*time.Millisecond)
}

// crashServer ends every process without a checkpoint, so that the next start replays the log.
func (d *database) crashServer() {
	_ = d.server.Process.Signal(syscall.SIGQUIT)
	_ = d.server.Wait()
}

func (d *database) signalProcesses(signal syscall.Signal) {
	pid := d.server.Process.Pid
	require.NoError(d.t, syscall.Kill(pid, signal))
	children, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	require.NoError(d.t, err)
	for child := range strings.FieldsSeq(string(children)) {
		childPID, _ := strconv.Atoi(child)
		_ = syscall.Kill(childPID, signal)
	}
}

func (d *database) execute(sql string) {
	connection, err := pgx.Connect(d.t.Context(), d.dsn)
	require.NoError(d.t, err)
	defer connection.Close(d.t.Context())
	_, err = connection.Exec(d.t.Context(), sql)
	require.NoError(d.t, err)
}

// queryMap returns the first two columns of sql, or nil after an error.
func (d *database) queryMap(sql string) map[string]string {
	connection, err := pgx.Connect(d.t.Context(), d.dsn)
	if err != nil {
		return nil
	}
	defer connection.Close(d.t.Context())
	result := map[string]string{}
	var key, value []byte
	rows, _ := connection.Query(d.t.Context(), sql)
	if _, err := pgx.ForEachRow(rows, []any{&key, &value}, func() error { result[string(key)] = string(value); return nil }); err != nil {
		return nil
	}
	return result
}

func (d *database) waitUntilEqual(table string, expected map[string]string) {
	d.t.Helper()
	query := "SELECT key, value FROM " + table
	isEqual := func() bool { actual := d.queryMap(query); return actual != nil && maps.Equal(expected, actual) }
	if !assert.Eventually(d.t, isEqual, convergenceTimeout, 50*time.Millisecond) {
		require.Equal(d.t, expected, d.queryMap(query))
	}
}

// fixture is a cluster and a database.
type fixture struct {
	*database
	cluster *localcluster.Cluster
	store   *client.Client
}

func newFixture(t *testing.T, config localcluster.Config) *fixture {
	t.Parallel()
	f := &fixture{database: startDatabase(t)}
	f.replaceCluster(config)
	return f
}

func (f *fixture) replaceCluster(config localcluster.Config) {
	f.cluster = clustertest.Start(f.t, config)
	store, err := client.New(client.Config{Endpoints: f.cluster.Endpoints(), Timeout: convergenceTimeout})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = store.Close() })
	f.store = store
}

func (f *fixture) putRecords(records map[string]string) {
	for key, value := range records {
		require.NoError(f.t, f.store.PutAsync(f.t.Context(), []byte(key), []byte(value), nil))
	}
	require.NoError(f.t, f.store.Flush(f.t.Context()))
}

func (f *fixture) deleteKeys(keys ...string) {
	for _, key := range keys {
		require.NoError(f.t, f.store.DeleteAsync(f.t.Context(), []byte(key), nil))
	}
	require.NoError(f.t, f.store.Flush(f.t.Context()))
}

type sinkProcess struct {
	*exec.Cmd
	logPath string
}

func (f *fixture) startSink(arguments ...string) *sinkProcess {
	ctx, cancel := context.WithTimeout(f.t.Context(), 5*convergenceTimeout)
	command := exec.CommandContext(ctx, clustertest.GetBinary(f.t),
		append([]string{"sink", "postgres", "--endpoints", strings.Join(f.cluster.Endpoints(), ","), "--dsn", f.dsn}, arguments...)...)
	logFile, err := os.Create(filepath.Join(f.t.TempDir(), "sink.log"))
	require.NoError(f.t, err)
	defer logFile.Close()
	command.Stderr = logFile
	require.NoError(f.t, command.Start())
	process := &sinkProcess{command, logFile.Name()}
	f.t.Cleanup(func() {
		cancel()
		_ = command.Wait()
		if f.t.Failed() {
			f.t.Logf("log of sink %q:\n%.3000s", arguments, process.readLog())
		}
	})
	return process
}

func (p *sinkProcess) readLog() string {
	data, _ := os.ReadFile(p.logPath)
	return string(data)
}

func (p *sinkProcess) waitForLog(t testing.TB, text string) {
	t.Helper()
	require.Eventually(t, func() bool { return strings.Contains(p.readLog(), text) }, convergenceTimeout, 20*time.Millisecond)
}

func (p *sinkProcess) waitForExitCode() int {
	_ = p.Wait()
	return p.ProcessState.ExitCode()
}

func (p *sinkProcess) stop(t testing.TB) {
	require.NoError(t, p.Process.Signal(syscall.SIGTERM))
	require.Zero(t, p.waitForExitCode())
}

func generateRecords(prefix string, count int) map[string]string {
	records := map[string]string{}
	for index := range count {
		records[fmt.Sprintf("%s%06d", prefix, index)] = fmt.Sprintf(`{"index": %d}`, index)
	}
	return records
}
