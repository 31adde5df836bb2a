# Ordering people's decisions without clocks

## Problem

A signed request is valid for 5 minutes, and arrives in any order and any number of times. Policies have versions, but an approver's
decisions and a repeated freeze had none, so timestamps, ages and the lag of log time stood in for one. Three wrong answers remained after
about ten fixes:

- A rejection from a clock that was 3 s ahead, delayed by 3 s, [undid a later approval](bugs/admin-calls/delayed-decision.md). A fresh rejection from a correct clock
  has the same bytes at the same time, so no rule on timestamps can answer both rightly.
- `unfreeze` lifted a freeze from after its start, if the cluster's time then stepped back.
- A change of leader with a clock step overstated a freeze's age. This one was found by reading; the first two had tests that were expected to fail.

## Options

| Option | Result |
| --- | --- |
| Another rule on timestamps | Impossible, by the argument above. |
| A counter | A node can show a future value, and so obtain a vote against a freeze that has not happened. |
| One ID for each payment | Another approver's vote would block a rejection. |
| The SDK reads the ID inside the call, or answers the 409 | Keeps every program working, but a call whose read is delayed replaces a decision that nobody saw. |
| **The hash of the previous call's signature, from the read that the person saw** | Chosen. |

## Decisions

An open payment stores one ID for each key that has decided, and the next decision names it in the query `previous`. It is not in the body,
because equal bodies are stored once. Reads return a map of all current approvers: with only the caller's ID, a program that passes one approver's result
to a second approver would send the wrong one. An ID outlasts its key's removal, or else adding the key again would revive its first decision.

Three calls need no match. A copy of the latest decision is a 200. An approval without `previous` by a key whose approval stands is a 200, because an approver
counts once; it sets no ID, so it can block no retraction. A call that finds the payment signing sets none either, so a dialog can repeat it.
A stale retraction that would change nothing still gets 409: a 200 would not void an approval that is in transit.

A payment takes 1,000 decisions, beyond which only stops are stored. That bounds the IDs (64 bytes each, and not in events) and the
[hashes of executed decisions](copies-of-a-request.md). An approver can use up the limit, but it can also reject the payment.

## Freezes

`freeze_id` is a key of the policy document that is neither stored nor hashed. A query parameter would have kept the document clean, but needs a new
argument in both SDKs and a second read for a business. With the key, a program that reads, edits and writes a policy is a compare-and-swap without
any change. The cost is that policy files and diffs must omit it.

Only a repeated freeze requires the ID, since the version orders the first. `unfreeze --yes` without `--freeze-id` sends none, because nobody has seen the one
that it read. It can still lift a first freeze that came between its start and its read; the flag prevents that.

The first version derived a first freeze's ID from the policy's version, to store nothing. An edit that kept the freeze then changed the ID, which broke the test of
"reconcile, then lift". Storing the ID at the freeze was less code.

## Cost

Earlier clients cannot retract or reject after their own approval, and cannot lift a repeated freeze. A conflicting unfreeze is now replicated like any other
version conflict. An unfreeze took up to 11 requests, and takes one. The timestamp rules remain in `ledger/replay_*.go` for old entries.

At the switch to entry version 4, each key that has decided on an open payment gets the log's hash as its ID, so no earlier call matches.

## Tests

`ledger.TestOnlyTheSuccessorOfTheLatestDecisionTakesEffect` delays and repeats decisions from clocks up to 4 minutes off. The simulation delivers a decision after its
retraction, the black-box recorder replays a retracted approval, and both checkers exclude those.
