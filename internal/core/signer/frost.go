package signer

import (
	"sync"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/crypto/frost"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// frostProtocol signs in one step, with a nonce whose commitment the coordinator already has.
type frostProtocol struct{ signer *Signer }

// taskBuffers holds slices whose tasks are zero.
var taskBuffers = sync.Pool{New: func() any { return new([]frost.Task) }}

func (p frostProtocol) sign(rounds []*Round) {
	buffer := taskBuffers.Get().(*[]frost.Task)
	defer taskBuffers.Put(buffer)
	tasks := (*buffer)[:0]
	for _, round := range rounds {
		tasks = p.appendTasks(tasks, round)
	}
	frost.Sign(tasks)
	*buffer = tasks
	for _, round := range rounds {
		for i := range round.approved {
			if task := &tasks[i]; task.Err == nil {
				member := &round.approved[i]
				masked := round.seeds.Apply(group.Ed25519, round.deriveMaskDigest(member), round.selectMaskNonce(task.R[:]), task.Signers, task.Share)
				round.setShare(member, task.R[:], masked)
			}
		}
		tasks = tasks[len(round.approved):]
		p.signer.sendReply(round)
	}
	clear(*buffer)
}

// appendTasks appends one task for each approved member of round.
func (p frostProtocol) appendTasks(tasks []frost.Task, round *Round) []frost.Task {
	const parametersSize = cluster.Threshold * len(frost.Commitment{})
	request := round.Request
	for i := range round.approved {
		member := &round.approved[i]
		tasks = append(tasks, frost.Task{})
		task := &tasks[len(tasks)-1]
		task.Signer, task.Signers = p.signer.config.Self.Operator(), request.Signers
		task.KeyShare, task.Message, task.PublicKey = member.getKeyShare(), member.evaluation.Payload, member.evaluation.Address.Bytes
		// Short parameters leave commitments zero, and a missing nonce is nil: Sign rejects both.
		parameters := request.Parameters[min(member.position*parametersSize, len(request.Parameters)):]
		for j := range task.Commitments {
			parameters = parameters[copy(task.Commitments[j][:], parameters):]
		}
		task.Nonce = p.signer.nonces.take(round.Link, request.NonceIDs[member.position])
		prefetch.Value(task.Nonce)
	}
	return tasks
}
