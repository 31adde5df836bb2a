package node

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// pollInterval is how often busy workers make the runtime poll the network.
const pollInterval = 200 * time.Microsecond

// A networkPoller makes the Go scheduler look for readable sockets. By itself it does so only on a processor without
// a runnable goroutine, or once in 10 ms, and runtime.Gosched leaves its caller runnable.
type networkPoller struct {
	mutex          sync.Mutex
	reader, writer *os.File
	polledAt       time.Time
}

// openPipe ignores an error, after which the runtime only polls by itself.
func (p *networkPoller) openPipe() { p.reader, p.writer, _ = os.Pipe() }

func (p *networkPoller) closePipe() { _, _ = p.reader.Close(), p.writer.Close() }

// pollIfDue waits for a byte that it has written to the pipe, which only a poll reveals.
func (p *networkPoller) pollIfDue(now time.Time) {
	if !p.mutex.TryLock() {
		return
	}
	defer p.mutex.Unlock()
	if p.reader == nil || now.Sub(p.polledAt) < pollInterval {
		return
	}
	p.polledAt = now
	raw, _ := p.reader.SyscallConn() // It fails only for a nil file.
	var data [1]byte
	isWritten := false
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		if isWritten {
			_, _ = unix.Read(int(descriptor), data[:])
			return true
		}
		_, err := p.writer.Write(data[:])
		isWritten = true
		return err != nil
	})
}
