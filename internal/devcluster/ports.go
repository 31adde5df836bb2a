package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	loopbackHost = "127.0.0.1"
	// The ports lie below Linux's ephemeral range, so no outgoing connection takes the port of a
	// node that is down.
	firstPort = 10000
	portCount = 22000

	maxPortAttempts = 1000
)

// portReservations keeps other development clusters away from this one's TCP ports, also while a
// node is down. It binds the UDP port of the same number as a lock, which the kernel releases
// when the process ends.
type portReservations struct{ locks map[string]net.PacketConn }

// reserve is a no-op for an address that r already holds.
func (r *portReservations) reserve(address string) error {
	if r.locks[address] != nil {
		return nil
	}
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return fmt.Errorf("%s is reserved, probably by another development cluster: %w", address, err)
	}
	if r.locks == nil {
		r.locks = make(map[string]net.PacketConn)
	}
	r.locks[address] = lock
	return nil
}

// reserveFreeAddress returns a loopback address that nothing listens on.
func (r *portReservations) reserveFreeAddress() (string, error) {
	for range maxPortAttempts {
		address := net.JoinHostPort(loopbackHost, strconv.Itoa(firstPort+rand.IntN(portCount)))
		if r.locks[address] != nil || r.reserve(address) != nil {
			continue
		}
		if listener, err := net.Listen("tcp", address); err == nil {
			return address, listener.Close()
		}
	}
	return "", fmt.Errorf("found no free port from %d to %d", firstPort, firstPort+portCount-1)
}

func (r *portReservations) release() {
	for _, lock := range r.locks {
		lock.Close()
	}
	r.locks = nil
}
