package node

import (
	"os"
	"runtime"
	"testing"
	"time"
)

// With one processor and a goroutine that only yields, nothing else polls within 10 ms.
func TestPollWakesAReaderWhileAllProcessorsAreBusy(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var poller networkPoller
	poller.openPipe()
	defer poller.closePipe()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	const roundCount = 100
	received, wakeupCount, now := make(chan struct{}, 1), 0, time.Now()
	for range roundCount {
		go func() {
			_, _ = reader.Read(make([]byte, 1))
			received <- struct{}{}
		}()
		runtime.Gosched()
		_, _ = writer.Write([]byte{1})
		now = now.Add(pollInterval)
		poller.pollIfDue(now)
		runtime.Gosched()
		wakeupCount += len(received)
		<-received
	}
	if wakeupCount < roundCount/2 {
		t.Errorf("the reader ran after %d of %d polls, expected most", wakeupCount, roundCount)
	}
}
