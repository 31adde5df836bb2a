package storefs

import (
	"cmp"
	"errors"
	"fmt"
)

// ErrUnchecked is in the error of a pass that has reached its end, but could not read some objects.
var ErrUnchecked = errors.New("could not be read and are unchecked")

// ReadFailures collects the objects that a pass could not read, so that it can continue with the later ones.
type ReadFailures struct {
	// Subject names the objects, in the plural.
	Subject       string
	count         int
	firstErr      error
	hasEndedEarly bool
}

// Add reports whether the pass can continue after err. It cannot if checkStore fails too, because each further read would
// only wait for its timeout.
func (f *ReadFailures) Add(err error, checkStore func() error) bool {
	f.count, f.firstErr, f.hasEndedEarly = f.count+1, cmp.Or(f.firstErr, err), checkStore() != nil
	return !f.hasEndedEarly
}

// GetError returns nil if Add has not been called.
func (f *ReadFailures) GetError() error {
	if f.count == 0 || f.hasEndedEarly {
		return f.firstErr
	}
	return fmt.Errorf("%d %s %w, such as: %w", f.count, f.Subject, ErrUnchecked, f.firstErr)
}
