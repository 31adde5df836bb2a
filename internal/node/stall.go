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

// awaitResult returns an operation's result, or errStalled once getStall reaches timeout. Each poll adds
// at most stallPollInterval, so that a pause of the whole process does not count as a stall.
func awaitResult(result <-chan error, getStall func() time.Duration, timeout time.Duration) error {
	for stall := time.Duration(0); stall < timeout; stall = min(stall+stallPollInterval, getStall()) {
		select {
		case err := <-result:
			return err
		case <-time.After(stallPollInterval):
		}
	}
	return fmt.Errorf("%w for %s", errStalled, timeout)
}
