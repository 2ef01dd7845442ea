package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	terminateTimeout = 15 * time.Second
	logTailBytes     = 4096
)

// process is one run of a node.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
	// exitExpected is set before this package ends the process on request.
	exitExpected atomic.Bool
	paused       atomic.Bool
	// killReason is set before the process is killed for exceeding a limit.
	killReason atomic.Pointer[error]
}

// startProcess runs argv with its output appended to logPath. If the exit was not requested,
// onUnexpectedExit is called before the process counts as exited.
func startProcess(argv, environment []string, logPath string, onUnexpectedExit func(error)) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o640)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	p := &process{command: exec.Command(argv[0], argv[1:]...), exited: make(chan struct{})}
	p.command.Env = append(os.Environ(), environment...)
	p.command.Stdout, p.command.Stderr = logFile, logFile
	p.command.SysProcAttr = newProcessAttributes()
	started := make(chan error)
	go func() {
		// The parent-death signal follows the thread that forked, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(p.exited)
		err := p.command.Start()
		started <- err
		if err != nil {
			return
		}
		_ = p.command.Wait() // ProcessState describes the outcome.
		if reason := p.killReason.Load(); reason != nil {
			onUnexpectedExit(*reason)
		} else if !p.exitExpected.Load() {
			onUnexpectedExit(errors.New(p.command.ProcessState.String()))
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// isRunning accepts a nil process.
func (p *process) isRunning() bool {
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

// kill sends SIGKILL and waits for the exit.
func (p *process) kill() {
	if p.isRunning() {
		p.exitExpected.Store(true)
		_ = p.command.Process.Kill() // It fails only if the process has exited.
		<-p.exited
	}
}

// terminate asks for a graceful stop and waits for it. After terminateTimeout it kills the process.
func (p *process) terminate() error {
	if !p.isRunning() {
		return nil
	}
	p.exitExpected.Store(true)
	_ = p.command.Process.Signal(syscall.SIGTERM)
	_ = p.command.Process.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
		return nil
	case <-time.After(terminateTimeout):
		p.kill()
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
