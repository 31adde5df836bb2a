package faults

import (
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// networkControl is a Network in this process or in a child process.
type networkControl interface {
	SetLink(first, second cluster.NodeID, link Link)
	AddProxy(from, to cluster.NodeID, targetAddress string) (string, error)
	Partition(nodes []cluster.NodeID)
	SetDelay(node cluster.NodeID, delay time.Duration)
	TakeStatistics() NetworkStatistics
	Close()
}

// A networkProcess controls a child that runs ServeNetwork. In the generator's process, each delivery would
// wait behind the generator's goroutines and garbage collections.
type networkProcess struct {
	client      *rpc.Client
	command     *exec.Cmd
	reportError func(error)
	closeOnce   sync.Once
}

// pipePair is a connection over a child's standard input and output.
type pipePair struct {
	io.Reader
	io.WriteCloser
}

// NetworkRequest holds the arguments of any call to the child process.
type NetworkRequest struct {
	From, To cluster.NodeID
	Link     Link
	Address  string
	Nodes    []cluster.NodeID
	Delay    time.Duration
}

// startNetworkProcess starts the child, which exits once its standard input is closed.
func startNetworkProcess(arguments []string, reportError func(error)) (*networkProcess, error) {
	command := exec.Command(arguments[0], arguments[1:]...)
	// With its own process group, the child outlives a terminal's interrupt until the nodes have stopped.
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // The child inherits the thread's time slice, and the thread ends with this goroutine.
		shortenTimeSlice()
		started <- command.Start()
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start the network's process: %w", err)
	}
	return &networkProcess{client: rpc.NewClient(pipePair{output, input}), command: command, reportError: reportError}, nil
}

func (p *networkProcess) call(method string, request NetworkRequest, reply any) error {
	err := p.client.Call(networkServiceName+"."+method, request, reply)
	if err != nil {
		err = fmt.Errorf("%s in the network's process: %w", method, err)
		p.reportError(err)
	}
	return err
}

func (p *networkProcess) SetLink(first, second cluster.NodeID, link Link) {
	_ = p.call("SetLink", NetworkRequest{From: first, To: second, Link: link}, nil)
}

func (p *networkProcess) AddProxy(from, to cluster.NodeID, targetAddress string) (address string, err error) {
	err = p.call("AddProxy", NetworkRequest{From: from, To: to, Address: targetAddress}, &address)
	return address, err
}

func (p *networkProcess) Partition(nodes []cluster.NodeID) {
	_ = p.call("Partition", NetworkRequest{Nodes: nodes}, nil)
}

func (p *networkProcess) SetDelay(node cluster.NodeID, delay time.Duration) {
	_ = p.call("SetDelay", NetworkRequest{From: node, Delay: delay}, nil)
}

func (p *networkProcess) TakeStatistics() (statistics NetworkStatistics) {
	_ = p.call("TakeStatistics", NetworkRequest{}, &statistics)
	return statistics
}

func (p *networkProcess) Close() {
	p.closeOnce.Do(func() {
		if err := errors.Join(p.client.Close(), p.command.Wait()); err != nil {
			p.reportError(fmt.Errorf("the network's process: %w", err))
		}
	})
}

const (
	networkServiceName = "Network"
	// networkGCPercent makes collections rare. The live heap is only the data in transit.
	networkGCPercent = 800
)

// networkService gives the methods of Network the form that package rpc requires.
type networkService struct{ network *Network }

func (s networkService) SetLink(request NetworkRequest, _ *struct{}) error {
	s.network.SetLink(request.From, request.To, request.Link)
	return nil
}

func (s networkService) AddProxy(request NetworkRequest, address *string) (err error) {
	*address, err = s.network.AddProxy(request.From, request.To, request.Address)
	return err
}

func (s networkService) Partition(request NetworkRequest, _ *struct{}) error {
	s.network.Partition(request.Nodes)
	return nil
}

func (s networkService) SetDelay(request NetworkRequest, _ *struct{}) error {
	s.network.SetDelay(request.From, request.Delay)
	return nil
}

func (s networkService) TakeStatistics(_ NetworkRequest, statistics *NetworkStatistics) error {
	*statistics = s.network.TakeStatistics()
	return nil
}

// ServeNetwork runs a Network for the parent process, until the standard input ends.
func ServeNetwork() error {
	debug.SetGCPercent(networkGCPercent)
	stopTicks, err := startPreciseTimers()
	if err != nil {
		return err
	}
	defer stopTicks()
	network, server := NewNetwork(), rpc.NewServer()
	defer network.Close()
	if err := server.RegisterName(networkServiceName, networkService{network}); err != nil {
		return err
	}
	server.ServeConn(pipePair{os.Stdin, os.Stdout})
	return nil
}
