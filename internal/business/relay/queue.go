package relay

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/settlement"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	// maxOpenDeliveries lets one business have 300 payments a second for the 20 minutes in which Base finalizes a block.
	maxOpenDeliveries = 600_000
	// callTimeout is short, because a Solana payment expires after a minute.
	callTimeout   = 5 * time.Second
	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Second
)

// deliveryRecord is the stored part of a delivery. The fields up to ExpiresAt never change.
type deliveryRecord struct {
	ID       api.Hash    `json:"id"`
	Business string      `json:"business"`
	Wallet   api.Address `json:"wallet"`
	// Payment has the time of its acceptance as DecidedAt.
	Payment api.Payment `json:"payment"`
	// SentDecidedAt is the time of the signature according to the first sender.
	SentDecidedAt time.Time `json:"sent_decided_at,omitzero"`
	// HasPassedPreflight says that its amount was held when it arrived, so the wallet had the funds for it.
	HasPassedPreflight bool `json:"has_passed_preflight,omitzero"`
	// FeePayerSignature is the first signature of a Solana transaction.
	FeePayerSignature []byte `json:"fee_payer_signature,omitzero"`
	// ExpiresAt is an estimate. It schedules checks of the settlement and bounds the hold, and no outcome depends on it.
	ExpiresAt time.Time `json:"expires_at"`
	// ReservedFee counts against the budget. SignedFee is the part of it that the gas key's signatures can cost.
	ReservedFee uint64 `json:"reserved_fee"`
	SignedFee   uint64 `json:"signed_fee"`
	// TransactionID is set while a block, which may not be finalized, has the payment. Block is its number or slot.
	TransactionID string `json:"transaction_id,omitzero"`
	Block         uint64 `json:"block,omitzero"`
	// rent is the result of deriveRent, and is not stored.
	rent uint64
}

func (r *deliveryRecord) getTransfer() chain.Transfer {
	return chain.Transfer{Wallet: r.Wallet, Payee: r.Payment.Intent.Payee, Amount: r.Payment.Intent.Amount}
}

// A delivery is a signed payment that the relay has accepted. The queue's mutex guards the fields that change.
type delivery struct {
	deliveryRecord
	account *gasAccount
	// acceptedAt is when this process added it, and isSynced says that its record is on the disk.
	acceptedAt time.Time
	isSynced   atomic.Bool
	// gasClaim is the part of ReservedFee that is set aside of the gas key's balance.
	gasClaim uint64
	// result is that of the latest check of the settlement.
	result api.Settlement
	// changed is closed and replaced when the outcome or the transaction ID changes.
	changed chan struct{}
	// rejection is why the chain did not take the latest rejectionCount attempts.
	rejection                   string
	rejectionCount              int
	checkCount, unknownCount    int
	nextSendAt, nextCheckAt     time.Time
	isInBatch, isBlockFinalized bool
	// definiteRejection is the latest rejection, from the minRejectionCount-th in a row on, that is not for an unknown blockhash.
	definiteRejection string
	// These are set while a call for a Solana delivery runs.
	isSending, isReadingStatus bool
}

// queue holds the open deliveries and the gas budgets of one chain.
type queue struct {
	chain    api.Chain
	settings ChainConfig
	manifest *cluster.Manifest
	store    *store
	// solanaNetwork is nil on Base.
	solanaNetwork *solana.Chain
	// historyRPC has connections of its own and a longer timeout, for the checks of settlements.
	rpc, historyRPC *chainrpc.Client
	blockCache      *settlement.BlockCache
	broadcaster     broadcaster
	// balances has the native coin of the gas account.
	balances     readCache[api.Address, uint64]
	usdcBalances readCache[api.Address, blockBalance]

	mutex      sync.Mutex
	deliveries map[api.Hash]*delivery
	// openHoldKeys has the payments of deliveries, for which a repeated preflight holds nothing.
	openHoldKeys map[holdKey]bool
	accounts     map[string]*gasAccount
	// reservedFees sums the gas claims of all deliveries.
	reservedFees uint64
	holds        *holdTable
	inclusions   inclusionLog
	// checkedGroups has the keys of the groups whose settlements are being checked.
	checkedGroups map[string]bool
	outage        outage
	backlog       backlog
	// finalBlockAtStart is the value of finalBlock that an earlier process has stored.
	finalBlock, finalBlockAtStart finalBlockRecord
	// finalizedBlockTime is that of the latest known one on Base.
	finalizedBlockTime time.Time
}

func loadQueue(chain api.Chain, settings ChainConfig, manifest *cluster.Manifest, store *store) (*queue, error) {
	q := &queue{
		chain: chain, settings: settings, manifest: manifest, store: store,
		rpc: chainrpc.NewWithTimeout(settings.RPCURL, callTimeout), historyRPC: chainrpc.New(settings.RPCURL),
		checkedGroups: make(map[string]bool), openHoldKeys: make(map[holdKey]bool),
		usdcBalances: newReadCache[api.Address, blockBalance](), inclusions: newInclusionLog(), blockCache: settlement.NewBlockCache(),
		balances: newReadCache[api.Address, uint64](), deliveries: make(map[api.Hash]*delivery), accounts: make(map[string]*gasAccount),
	}
	if q.holds = newHoldTable(q.deleteHoldRecord); chain == api.ChainSolana {
		q.solanaNetwork = solana.NewForNetwork(manifest.Solana)
	}
	if err := q.loadHolds(); err != nil {
		return nil, err
	}
	if _, err := store.readValue(q.formatFinalBlockKey(), &q.finalBlock); err != nil {
		return nil, err
	}
	q.finalBlockAtStart = q.finalBlock
	records, err := readValues[deliveryRecord](store, chain.String()+"/delivery/")
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		account, err := q.loadAccount(record.Business)
		if err != nil {
			return nil, err
		}
		record.rent = q.deriveRent(&record)
		q.addDelivery(record, account)
	}
	return q, nil
}

func (q *queue) formatDeliveryKey(d *delivery) string {
	return fmt.Sprintf("%s/delivery/%s", q.chain, d.ID)
}

// addDelivery requires mutex.
func (q *queue) addDelivery(record deliveryRecord, account *gasAccount) *delivery {
	d := &delivery{deliveryRecord: record, account: account, acceptedAt: time.Now(), changed: make(chan struct{})}
	q.deliveries[d.ID], d.ReservedFee = d, 0
	q.setReservedFee(d, record.ReservedFee)
	account.openCount++
	held := q.holds.getHold(d.getHoldKey())
	isHeld := held.releaseTime.After(time.Now())
	d.HasPassedPreflight, q.openHoldKeys[d.getHoldKey()] = d.HasPassedPreflight || isHeld, true
	if isHeld && held.fee >= d.ReservedFee {
		q.setGasClaim(d, d.ReservedFee)
	}
	if d.updateHold(); d.Block != noBlock { // Its hold has ended with an earlier process, so no balance from before its block can be corrected.
		q.inclusions.addInclusion(d.Wallet, d.Block, time.Now().Add(-maxBalanceAge))
	}
	return d
}

// acceptDelivery is idempotent. Its result survives a crash.
func (q *queue) acceptDelivery(request *api.DeliveryRequest) (*delivery, error) {
	sent, now := &request.Payment, time.Now()
	if d := q.findSyncedDelivery(request); d != nil {
		return d, nil
	}
	// No signature covers the client's times, and an early DecidedAt would make a payment that can still settle look expired.
	record := deliveryRecord{ID: sha256.Sum256(sent.Signature), Business: request.Wallet.Business, Wallet: request.Wallet.Address, Payment: api.Payment{
		RequestID: sent.RequestID, Wallet: request.Wallet.ID, Status: api.StatusSigned, Transaction: sent.Transaction, Signature: sent.Signature,
		Intent:    api.Intent{Asset: api.AssetUSDC, Payee: sent.Intent.Payee, Amount: sent.Intent.Amount},
		CreatedAt: slices.MinFunc([]time.Time{sent.CreatedAt, now}, time.Time.Compare),
		// A time that is too early could give a false expiry, so the later of the two clocks counts.
		DecidedAt: now.Add(min(max(sent.DecidedAt.Sub(now), 0), dayLength)),
	}, SentDecidedAt: sent.DecidedAt}
	record.rent = q.deriveRent(&record)
	// A result is deleted after retentionDays, and the fee of its payment would then be charged again.
	rejection := q.broadcaster.checkPayment(&record)
	if rejection == nil && record.SignedFee > 0 && min(now.Sub(sent.CreatedAt), now.Sub(sent.DecidedAt)) > retentionDays*dayLength {
		rejection = fmt.Errorf("it was signed more than %d days ago: check it with `cuvane settlement`", retentionDays)
	}
	d, err := q.findOrAddDelivery(record, rejection)
	if err != nil {
		return nil, err
	}
	if err := q.store.syncChanges(); err != nil {
		return nil, err
	}
	d.isSynced.Store(true)
	return d, nil
}

// findSyncedDelivery spares a poll the verification and the sync that an equal request has had. It may return nil.
func (q *queue) findSyncedDelivery(request *api.DeliveryRequest) *delivery {
	id := sha256.Sum256(request.Payment.Signature)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if d := q.deliveries[id]; d != nil && d.isSynced.Load() && d.Wallet == request.Wallet.Address && bytes.Equal(d.Payment.Transaction, request.Payment.Transaction) {
		return d
	}
	return nil
}

// checkQueueShare returns an error unless account may add a delivery to a queue of maxCount. It requires mutex.
func (q *queue) checkQueueShare(account *gasAccount, maxCount uint64) error {
	if !isWithinShare(account.openCount, uint64(len(q.deliveries)), 1, maxCount) {
		return api.NewProblem(api.ProblemOverloaded, "the relay has %d open deliveries, and accepts no more from business %q", len(q.deliveries), account.business)
	}
	return nil
}

// findOrAddDelivery finds a validly signed payment despite rejection, because max_fee may have fallen since its acceptance.
func (q *queue) findOrAddDelivery(record deliveryRecord, rejection error) (*delivery, error) {
	problem := api.NewProblem(api.ProblemInvalidRequest, "the relay cannot send payment %q: %v", record.Payment.RequestID, rejection)
	if errors.Is(rejection, errInvalidSignature) {
		return nil, problem
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if d := q.deliveries[record.ID]; d != nil {
		return d, nil
	}
	stored, today := resultRecord{}, getCurrentDay()
	for day := today; day >= today-retentionDays; day-- {
		if isFound, err := q.store.readValue(q.formatDayKey(day, "result/"+record.ID.String()), &stored); isFound || err != nil {
			record.Payment.CreatedAt = stored.CreatedAt
			q.endPreflightHold(holdKey{record.Wallet, record.Payment.RequestID})
			return &delivery{deliveryRecord: record, result: stored.Result}, err
		}
	}
	account, err := q.loadAccount(record.Business)
	switch {
	case err != nil:
		return nil, err
	case rejection != nil:
		return nil, problem
	case time.Since(record.Payment.CreatedAt) > maxPaymentAge:
		return nil, api.NewProblem(api.ProblemInvalidRequest, "created_at is more than %d days ago: check the payment with `cuvane settlement`", maxPaymentAge/dayLength)
	}
	if err := cmp.Or(q.checkQueueShare(account, maxOpenDeliveries), q.checkBudget(account, record.ReservedFee, 0)); err != nil {
		return nil, err
	}
	d := q.addDelivery(record, account)
	q.store.applyChanges(changeSet{q.formatDeliveryKey(d): &d.deliveryRecord})
	q.holds.forgetRecord(d.getHoldKey())
	return d, nil
}

// selectDeliveries returns the open deliveries that match, oldest first. It calls isSelected with mutex held.
func (q *queue) selectDeliveries(isSelected func(*delivery) bool) (selected []*delivery) {
	q.mutex.Lock()
	for _, d := range q.deliveries {
		if isSelected(d) {
			selected = append(selected, d)
		}
	}
	q.mutex.Unlock()
	slices.SortFunc(selected, func(a, b *delivery) int { return a.Payment.DecidedAt.Compare(b.Payment.DecidedAt) })
	return selected
}

// selectUnsent returns the deliveries that are due for another attempt.
func (q *queue) selectUnsent() []*delivery {
	now := time.Now()
	return q.selectDeliveries(func(d *delivery) bool { return d.isSendDue(now) })
}

func (d *delivery) isSendDue(now time.Time) bool {
	return d.TransactionID == "" && !d.isInBatch && !d.isSending && !d.nextSendAt.After(now)
}

// updateDeliveries calls update, with mutex held, for those of deliveries that are still open. It then stores
// changes, to which update may add.
func (q *queue) updateDeliveries(deliveries []*delivery, changes changeSet, update func(index int, d *delivery)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for index, d := range deliveries {
		if q.deliveries[d.ID] == d {
			update(index, d)
		}
	}
	q.store.applyChanges(changes)
}

func getRetryDelay(failureCount int) time.Duration {
	return min(minRetryDelay<<min(failureCount/3, 5), maxRetryDelay)
}

// recordAttempt schedules the next attempt. rejection is nil if the chain accepts the payment.
func (d *delivery) recordAttempt(rejection error) {
	if rejection == nil {
		d.rejectionCount = 0
	} else {
		d.rejection, d.rejectionCount = rejection.Error(), d.rejectionCount+1
	}
	if d.rejectionCount < minRejectionCount {
		d.definiteRejection = ""
	} else if !strings.Contains(d.rejection, unknownBlockhashReason) {
		d.definiteRejection = d.rejection
	}
	d.updateHold()
	d.nextSendAt = time.Now().Add(getRetryDelay(d.rejectionCount))
}

func (q *queue) recordInclusion(d *delivery, transactionID string, block uint64) {
	d.TransactionID, d.Block, d.rejectionCount, d.unknownCount, d.nextCheckAt = transactionID, block, 0, 0, time.Time{}
	q.releaseHold(d, block)
	d.notifyWaiters()
}

// forgetInclusion has the delivery sent again, because the chain may have dropped its block.
func (q *queue) forgetInclusion(d *delivery, changes changeSet) {
	if d.TransactionID != "" {
		d.TransactionID, d.Block, d.isBlockFinalized = "", noBlock, false
		d.updateHold()
		changes[q.formatDeliveryKey(d)] = &d.deliveryRecord
	}
}
