package server

import (
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
)

// maxBlockhashLifetime is the 150 blocks for which Solana accepts a blockhash, at a third of their usual rate.
const maxBlockhashLifetime = 3 * time.Minute

// markIfExpired returns payment, or a copy with IsTransactionExpired.
func (s *Server) markIfExpired(payment *api.Payment) *api.Payment {
	now, hasClockQuorum := s.config.Backend.GetClusterTime()
	if !hasClockQuorum || !isTransactionExpired(payment, time.UnixMilli(now)) {
		return payment
	}
	marked := *payment
	marked.IsTransactionExpired = true
	return &marked
}

func isTransactionExpired(payment *api.Payment, now time.Time) bool {
	switch {
	case payment.Status != api.StatusSigned || now.Sub(payment.CreatedAt) < time.Second: // A prompt answer does not parse its transaction again.
		return false
	case payment.Intent.Payee.Chain == api.ChainSolana:
		return now.Sub(payment.DecidedAt) >= maxBlockhashLifetime
	}
	terms, err := evm.DecodeReplayTerms(payment.Transaction)
	return err == nil && terms.Authorization != nil && uint64(now.Unix()) >= terms.Authorization.ValidBefore
}
