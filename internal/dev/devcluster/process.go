package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/affinity"
	"github.com/cuvane/cuvane/internal/node/config"
)

const (
	stopTimeout = 10 * time.Second
	logTailSize = 1500
)

// process is a child process whose output goes to a log file.
type process struct {
	name, logFile string
	command       *exec.Cmd
	// exited is closed once the process has been reaped and exitError is set.
	exited    chan struct{}
	exitError error
}

// startProcess restricts the child to cores, unless that is nil.
func startProcess(name, logFile string, cores []int, arguments ...string) (*process, error) {
	log, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &process{name: name, logFile: logFile, command: exec.Command(arguments[0], arguments[1:]...), exited: make(chan struct{})}
	// A later entry wins, so the caller's own setting stays in force.
	p.command.Env = append([]string{"GOMAXPROCS=" + strconv.Itoa(cmp.Or(len(cores), getCoresPerProcess())), fmt.Sprint("GOMEMLIMIT=", getMemoryPerProcess())}, os.Environ()...)
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = log, log, newChildAttributes()
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the thread that started the child ends.
		// The child inherits the thread's affinity. The thread stays locked, so no other goroutine does.
		runtime.LockOSThread()
		var err error
		if cores != nil {
			err = affinity.SetThread(0, cores)
		}
		if err == nil {
			err = p.command.Start()
		}
		if started <- err; err == nil {
			p.exitError = p.command.Wait()
			close(p.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", name, err)
	}
	return p, nil
}

// runProcess runs a child to its end. It kills the child if ctx ends first.
func runProcess(ctx context.Context, name, logFile string, arguments ...string) error {
	p, err := startProcess(name, logFile, nil, arguments...)
	if err != nil {
		return err
	}
	select {
	case <-p.exited:
		if p.exitError != nil {
			return p.describeExit()
		}
		return nil
	case <-ctx.Done():
		return errors.Join(p.kill(), fmt.Errorf("%s: %w%s", name, context.Cause(ctx), p.readLogTail()))
	}
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// sendSignal ignores a process that has exited.
func (p *process) sendSignal(signal os.Signal) error {
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (p *process) kill() error {
	if err := p.sendSignal(os.Kill); err != nil {
		return err
	}
	<-p.exited
	return nil
}

// stop asks the process to shut down, even if it is paused. After stopTimeout it kills the process
// and returns an error.
func (p *process) stop() error {
	if err := errors.Join(p.sendSignal(syscall.SIGTERM), p.sendSignal(syscall.SIGCONT)); err != nil {
		return err
	}
	select {
	case <-p.exited:
		return nil
	case <-time.After(stopTimeout):
		return errors.Join(p.kill(), fmt.Errorf("%s was still running %s after SIGTERM and was killed", p.name, stopTimeout))
	}
}

// describeExit must be called after the process has exited.
func (p *process) describeExit() error {
	return fmt.Errorf("%s ended with %s%s", p.name, p.command.ProcessState, p.readLogTail())
}

// readLogTail returns a suffix for an error message, which is empty if the log cannot be read.
func (p *process) readLogTail() string {
	log, err := os.Open(p.logFile)
	if err != nil {
		return ""
	}
	defer log.Close()
	size, _ := log.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(log, max(0, size-logTailSize), logTailSize))
	return fmt.Sprintf("; %s ends with:\n%s", p.logFile, strings.TrimSpace(string(tail)))
}

// getCoresPerProcess divides the machine between the five operators. A Go process that believes it
// has every core spends the idle ones on spinning and garbage collection, at its neighbors' expense.
func getCoresPerProcess() int { return max(2, runtime.NumCPU()/cluster.OperatorCount) }

// getMemoryPerProcess divides the machine's memory between the five operators and their clients. A limit below a node's live
// objects would make it collect garbage without a pause, hence the floor.
func getMemoryPerProcess() int64 {
	return max(2<<30, config.ComputeHeapLimit(config.DetectMemorySize()/(cluster.OperatorCount+1)))
}
