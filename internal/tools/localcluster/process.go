package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	terminateTimeout = 15 * time.Second
	logTailBytes     = 4096
)

// Process is one run of a node. The benchmark drivers of other stores use it too.
type Process struct {
	command *exec.Cmd
	exited  chan struct{}
	// isExitExpected is set before this package ends the process on request.
	isExitExpected atomic.Bool
	isPaused       atomic.Bool
	// killReason is set before the process is killed for exceeding a limit.
	killReason atomic.Pointer[error]
}

// GetEnvironment returns the environment for a node or a client of a local cluster: that of this process,
// without the addresses and credentials of another cluster.
func GetEnvironment() []string {
	foreign := regexp.MustCompile(`^ROOTDIFF_(ENDPOINTS|CLUSTER_ID|JOIN|ADVERTISE|DIAL_FROM|ZONE|CACERT|CERT|KEY|TOKEN|TOKEN_FILE)=`)
	return slices.DeleteFunc(os.Environ(), foreign.MatchString)
}

// StartProcess runs argv with its output appended to logPath. If the exit was not requested,
// onUnexpectedExit is called before the process counts as exited.
func StartProcess(argv, environment []string, logPath string, onUnexpectedExit func(error)) (*Process, error) {
	return launchProcess(argv, environment, logPath, func() error { return nil }, onUnexpectedExit)
}

// launchProcess is StartProcess. prepareThread sets what the process inherits from the thread that starts it.
func launchProcess(argv, environment []string, logPath string, prepareThread func() error, onUnexpectedExit func(error)) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p := &Process{command: exec.Command(argv[0], argv[1:]...), exited: make(chan struct{})}
	p.command.Env = append(GetEnvironment(), environment...)
	p.command.Stdout, p.command.Stderr = logFile, logFile
	p.command.SysProcAttr = newProcessAttributes()
	started := make(chan error)
	go func() {
		// The parent-death signal follows the thread that forked, so that thread must outlive the child.
		// It stays locked, and ends with this goroutine.
		runtime.LockOSThread()
		defer close(p.exited)
		err := prepareThread()
		if err == nil {
			err = p.command.Start()
		}
		started <- err
		if err != nil {
			return
		}
		_ = p.command.Wait() // ProcessState describes the outcome.
		if reason := p.killReason.Load(); reason != nil {
			onUnexpectedExit(*reason)
		} else if !p.isExitExpected.Load() {
			onUnexpectedExit(errors.New(p.command.ProcessState.String()))
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// IsRunning accepts a nil process.
func (p *Process) IsRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	if p.IsRunning() {
		p.isExitExpected.Store(true)
		_ = p.command.Process.Kill() // It fails only if the process has exited.
		<-p.exited
	}
}

// Pause sends SIGSTOP, and on Linux waits until the process has stopped. Its threads run on until one of them takes the signal.
func (p *Process) Pause() error {
	p.isPaused.Store(true)
	if err := p.command.Process.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	waitUntilStopped(p.command.Process.Pid)
	return nil
}

// Resume sends SIGCONT.
func (p *Process) Resume() error {
	p.isPaused.Store(false)
	return p.command.Process.Signal(syscall.SIGCONT)
}

// Terminate asks for a graceful stop and waits for it. After terminateTimeout it kills the process.
func (p *Process) Terminate() error {
	if !p.IsRunning() {
		return nil
	}
	p.isExitExpected.Store(true)
	_ = p.command.Process.Signal(syscall.SIGTERM)
	_ = p.command.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
		return nil
	case <-time.After(terminateTimeout):
		p.Kill()
		return fmt.Errorf("process %d was killed because it still ran %s after SIGTERM", p.command.Process.Pid, terminateTimeout)
	}
}

// ReadLogTail returns the last few kilobytes of the node's log, for an error message.
func (n Node) ReadLogTail() string {
	file, err := os.Open(n.LogPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // It fails, and stays at the start, in a shorter file.
	tail, _ := io.ReadAll(file)
	return strings.TrimSpace(string(tail))
}
