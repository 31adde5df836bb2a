package intake

import (
	"time"

	"github.com/cuvane/cuvane/internal/core/replica"
)

const (
	// These are the time constants of rates.arrivals and rates.promptStarts.
	arrivalTickCount, startTickCount = 10, 40
	ticksPerSecond                   = float64(time.Second / replica.TickInterval)
)

// rates holds a class's moving averages, in commands a second.
type rates struct {
	// arrivals includes the commands that were shed.
	arrivals float64
	// promptStarts counts the commands that were in no backlog. tenantStarts divides it by the seeded hashes of their tenants.
	promptStarts float64
	tenantStarts [1024]float64
}

func (r *rates) findTenant(path Path) *float64 {
	return &r.tenantStarts[path[1]%uint64(len(r.tenantStarts))]
}

func (r *rates) recordArrival() { r.arrivals += ticksPerSecond / arrivalTickCount }

func (r *rates) recordPromptStart(path Path) {
	r.promptStarts += ticksPerSecond / startTickCount
	*r.findTenant(path) += ticksPerSecond / startTickCount
}

// getPassingRate returns the rate at which the calls of other tenants pass a backlog with path.
func (r *rates) getPassingRate(path Path) float64 { return r.promptStarts - *r.findTenant(path) }

// removeTenant forgets the starts of a tenant that is now overloaded.
func (r *rates) removeTenant(path Path) {
	r.promptStarts, *r.findTenant(path) = r.getPassingRate(path), 0
}

// decay runs once in each tick.
func (r *rates) decay() {
	if decayRate(&r.arrivals, arrivalTickCount); r.promptStarts != 0 {
		decayRate(&r.promptStarts, startTickCount)
		for i := range r.tenantStarts {
			decayRate(&r.tenantStarts[i], startTickCount)
		}
	}
}

// decayRate rounds to zero, because arithmetic on denormal numbers is slow.
func decayRate(rate *float64, tickCount float64) {
	if *rate *= 1 - 1/tickCount; *rate < 0.01 {
		*rate = 0
	}
}
