//go:build postgres && linux

package sink

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A proxy that routes by application_name stands for two networks that resolve one host name differently.
func TestClonesWithOneRemoteHostNameHaveTheirOwnGroups(t *testing.T) {
	f := newFixture(t, oneNode)
	require.NoError(t, f.server.Process.Signal(syscall.SIGINT))
	require.NoError(t, f.server.Wait())
	clone := &database{t: t, directory: f.directory + "-clone", credential: f.credential}
	clone.dsn = "user=postgres host=" + clone.directory
	require.NoError(t, exec.Command("cp", "-a", f.directory, clone.directory).Run())
	t.Cleanup(func() { clone.crashServer(); _ = os.RemoveAll(clone.directory) })
	f.startServer()
	clone.startServer()

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go forwardConnection(connection, f.directory, clone.directory)
		}
	}()
	// The unspecified address reaches this machine, but is no loopback address.
	dsn := fmt.Sprintf("user=postgres sslmode=disable host=0.0.0.0 port=%d", listener.Addr().(*net.TCPAddr).Port)
	first, second := f.startSink("--table", "parcels", "--dsn", dsn), f.startSink("--table", "parcels", "--dsn", dsn+" application_name=clone")
	first.waitForLog(t, "joining")
	second.waitForLog(t, "joining")
	require.NotNil(t, clone.queryMap(`SELECT key, value FROM parcels`))
	require.NotNil(t, f.queryMap(`SELECT key, value FROM parcels`))

	firstLine, _, _ := strings.Cut(first.readLog(), "\n")
	require.NotContains(t, second.readLog(), firstLine)
	records := generateRecords("a", 200)
	f.putRecords(records)
	f.waitUntilEqual("parcels", records)
	clone.waitUntilEqual("parcels", records)
}

// forwardConnection connects to the server in cloneDirectory if the startup message contains "clone", and otherwise to that in directory.
func forwardConnection(connection net.Conn, directory, cloneDirectory string) {
	defer connection.Close()
	startupMessage := make([]byte, 1024)
	byteCount, _ := connection.Read(startupMessage)
	if bytes.Contains(startupMessage, []byte("clone")) {
		directory = cloneDirectory
	}
	server, err := net.Dial("unix", directory+"/.s.PGSQL.5432")
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(server, io.MultiReader(bytes.NewReader(startupMessage[:byteCount]), connection))
	}()
	_, _ = io.Copy(connection, server)
}
