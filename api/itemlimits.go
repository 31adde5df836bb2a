package api

import "fmt"

// The limits on the lists and maps of a policy.
const (
	MaxAdmins        = 64
	MaxApprovers     = 100
	MaxReaders       = 64
	MaxAgents        = 1000
	MaxPayees        = 10_000
	MaxApprovalTiers = 16
	MaxGroups        = 1000
	// MaxWithdrawalPayees bounds [BusinessPolicy.WithdrawalPayees].
	MaxWithdrawalPayees = 100
	// MaxPayeeLists bounds the lists of a business, and MaxListedPayees the sum of their lengths.
	MaxPayeeLists   = 100
	MaxListedPayees = 50_000
	// MaxItemsPerCreation bounds the payees, agents, expiry times and agent limits of all the wallets of one request.
	// Each replica decodes them in one step, which must stay well below an election timeout.
	MaxItemsPerCreation = 60_000
)

// An itemLimit bounds a list or a map. Its zero value sets no bound.
type itemLimit struct {
	maxLength int
	// total also counts the items, and values applies to each value of a map.
	total  *totalLimit
	values *itemLimit
}

// A totalLimit bounds the items of several lists and maps of one document together.
type totalLimit struct {
	maxCount int
	// format has one verb, for maxCount.
	format string
}

var (
	listedPayeesLimit = &totalLimit{MaxListedPayees, "payee_lists hold too many addresses in all: expected at most %d"}
	offsetsLimit      = &totalLimit{MaxOffsets, "payments have too many offsets in all: expected at most %d in one part"}
	creationLimit     = &totalLimit{
		MaxItemsPerCreation, "wallets have too many payees and agents in all: expected at most %d; split the request, or share payee_lists",
	}
)

// requestItemLimits maps the key of each list and map in a request's body to its limit.
var requestItemLimits = map[string]itemLimit{
	"admins":       {maxLength: MaxAdmins},
	"approvers":    {maxLength: MaxApprovers},
	"people":       {maxLength: MaxPeople},
	"roles":        {maxLength: 3},
	"passkeys":     {maxLength: MaxPasskeysPerPerson},
	"payee_names":  {maxLength: MaxPayeeNames},
	"groups":       {maxLength: MaxGroups},
	"readers":      {maxLength: MaxReaders},
	"approvals":    {maxLength: MaxApprovalTiers},
	"wallets":      {maxLength: MaxWalletsPerRequest},
	"payments":     {maxLength: MaxLostPayments},
	"offsets":      {total: offsetsLimit},
	"add":          {maxLength: MaxDeniedPayeesPerChange},
	"remove":       {maxLength: MaxDeniedPayeesPerChange},
	"agents":       {maxLength: MaxAgents, total: creationLimit},
	"agent_expiry": {maxLength: MaxAgents, total: creationLimit},
	"agent_limits": {maxLength: MaxAgents, total: creationLimit},
	"payees":       {maxLength: MaxPayees, total: creationLimit},
	"payee_lists":  {maxLength: MaxPayeeLists, values: &itemLimit{total: listedPayeesLimit}},

	"close":             {maxLength: MaxWalletsPerRequest},
	"withdrawals":       {maxLength: MaxWalletsPerRequest},
	"withdrawal_payees": {maxLength: MaxWithdrawalPayees},
}

// DecodeRequest is Decode for the body of a request. It also stops at the first item that exceeds a limit
// on a list or a map, so an oversized document costs no more than the largest valid one.
func DecodeRequest(data []byte, value any) error { return decode(data, value, requestItemLimits) }

// decodeItems is decodeMembers for a list or a map, within d.nextLimit.
func (d *decoder) decodeItems(delimiters, description string, decodeItem func() error) error {
	limit, length := d.nextLimit, 0
	return d.decodeMembers(delimiters, description, func() error {
		if limit.values != nil {
			d.nextLimit = *limit.values
		}
		if err := decodeItem(); err != nil {
			return err
		}
		if length++; limit.maxLength > 0 && length > limit.maxLength {
			return fmt.Errorf("too many items: expected at most %d", limit.maxLength)
		}
		return d.countItem(limit.total)
	})
}

func (d *decoder) countItem(total *totalLimit) error {
	if total == nil {
		return nil
	}
	if d.totals == nil {
		d.totals = make(map[*totalLimit]int)
	}
	if d.totals[total]++; d.totals[total] > total.maxCount {
		return fmt.Errorf(total.format, total.maxCount)
	}
	return nil
}
