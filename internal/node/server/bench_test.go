package server_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

// BenchmarkPayment measures the servers' CPU for a payment over TLS, from 2,000 callers. Like a real node,
// the backend answers in bursts. "forwarded" covers both servers but no peer link.
func BenchmarkPayment(b *testing.B) {
	run := func(path, transport string, connectionCount int) {
		b.Run(fmt.Sprintf("%s/%s/connections=%d", path, transport, connectionCount), func(b *testing.B) {
			nodes := servertest.Start(b)
			nodes.WrapSubmit(func(servertest.SubmitFunc) servertest.SubmitFunc { return newBurstSubmitter() })
			if path == "forwarded" {
				nodes.SetLeader(nodes.Nodes[1])
			}
			measureLoad(b, fmt.Sprintln(strings.TrimPrefix(nodes.Nodes[0].URL, "https://"), transport, connectionCount))
		})
	}
	for _, path := range []string{"direct", "forwarded"} {
		run(path, "http1", loadCallerCount)
	}
	run("direct", "http2", loadCallerCount)
	run("direct", "http2", 4)
}

func newBurstSubmitter() servertest.SubmitFunc {
	const burstInterval = 5 * time.Millisecond
	signed := newSignedPayment()
	return func(context.Context, *logformat.Request) (ledger.Outcome, error) {
		time.Sleep(time.Until(time.Now().Truncate(burstInterval).Add(burstInterval)))
		return ledger.Outcome{Payment: signed}, nil
	}
}

func measureLoad(b *testing.B, arguments string) {
	command := exec.Command(os.Args[0])
	command.Env, command.Stderr = append(os.Environ(), loadVariable+"="+arguments), os.Stderr
	input, output := must(command.StdinPipe()), must(command.StdoutPipe())
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	sendRequests := func(count int) {
		fmt.Fprintln(input, count)
		must(io.ReadFull(output, make([]byte, 1)))
	}
	sendRequests(10 * loadCallerCount)
	b.ReportAllocs()
	b.ResetTimer()
	before := measureCPU()
	sendRequests(b.N)
	b.StopTimer()
	b.ReportMetric(float64((measureCPU()-before).Microseconds())/float64(b.N), "cpu-µs/op")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc+memory.StackInuse)/loadCallerCount/1024, "KiB/caller")
	_ = input.Close()
	if err := command.Wait(); err != nil {
		b.Fatal(err)
	}
}

func measureCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
