package transport

import (
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// setPacketLoss makes the listener drop or accept every incoming SYN.
func setPacketLoss(b *testing.B, listener net.Listener, isDropping bool) {
	filter := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20}
	if isDropping {
		filter.K = 0
	}
	raw, err := listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		b.Fatal(err)
	}
	controlError := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &filter})
	})
	if controlError != nil || err != nil {
		b.Fatal(controlError, err)
	}
}

// BenchmarkHeal times the end of a partition that drops packets until all lanes are open.
func BenchmarkHeal(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	var longest time.Duration
	for b.Loop() {
		b.StopTimer()
		acceptor := startNode(b, acceptorID, nil)
		setPacketLoss(b, acceptor.config.Listener, true)
		dialer := startNode(b, dialerID, nil, acceptor)
		time.Sleep(time.Duration(random.Int64N(int64(connectTimeout))))
		setPacketLoss(b, acceptor.config.Listener, false)
		b.StartTimer()
		start := time.Now()
		dialer.waitForLinks(laneCount)
		longest = max(longest, time.Since(start))
	}
	b.ReportMetric(longest.Seconds()*1000, "max-ms")
}
