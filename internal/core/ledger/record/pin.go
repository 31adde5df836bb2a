package record

// PinState is the stage of a payment in its direct round. The values are part of the stored formats.
type PinState uint8

// The states of a pin. A payment is undecided while it is open or closed, and pinned while it is undecided or voided.
const (
	// PinNone is the state of a payment without a pin. A Void by four, an ordinary seal and the payment's end lead back to it.
	PinNone PinState = iota
	// PinOpen lets replicas vote, and release the fast shares of their votes.
	PinOpen
	// PinClosed lets replicas without a vote sign the Void.
	PinClosed
	// PinVoided follows a Void by three. The round may have opened for two dishonest operators.
	PinVoided
	// PinSealed says that the payment's seal has the sums of the round.
	PinSealed
)
