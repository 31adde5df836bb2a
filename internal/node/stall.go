package node

import (
	"errors"
	"fmt"
	"time"
)

const stallPollInterval = 250 * time.Millisecond

var errStalled = errors.New("an operation has not returned")

// startOperation calls operation in a new goroutine, which the caller may abandon. A call to a file
// system that hangs cannot be canceled.
func startOperation(operation func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	return result
}

// awaitResult returns an operation's result, or errStalled once getStall reaches timeout.
func awaitResult(result <-chan error, getStall func() time.Duration, timeout time.Duration) error {
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(stallPollInterval):
		}
		if getStall() >= timeout {
			return fmt.Errorf("%w for %s", errStalled, timeout)
		}
	}
}
