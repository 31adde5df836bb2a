# Statements that the API could not support

## Problem

Ten statements of the console, the SDKs, the API and the command line were false or missing. In most, the client lacked a fact and
guessed: "You rejected it" came from the reason's code alone, and "Automatic" from an empty list of senders. Each fix reports the fact
from the side that has it. The options were compared by argument; none was timed.

## Decisions

| Statement | Rejected | Chosen |
| --- | --- | --- |
| A dry run allowed a payee that three operators deny. | Sending the rules to all peers shows each operator's whole list to the others. Applying only the leader's rules misses 2 of 5 leaders. | The leader asks one node of each operator, and waits at most 300 ms plus three round trips. A caller learns no more than from a payment. One denial may or may not refuse a payment, so it gives `denied_by` with `allowed: true`. |
| An approval in a frozen wallet was a plain success. | The console cannot read the wallet with an approver's key. Rejecting the approval would change a verdict, and an unfreeze makes it valid. | `expected_refusal`, computed on each read. It leaves out the caps: their verdict depends on the time of the signing, and a list has no reservations loaded. |
| A superseded change was `not_found`. | Its vote is an event, but finding that means a scan of all the business's payments. | A key of about 80 bytes for each discarded change. Its vote is already charged over 1 KiB of the daily quota. Changes that ended before entry version 4 stay `not_found`. |
| A policy that follows from a rotation had no signer. | Storing the signers again leaves old histories wrong. The list of rotations has no bound. | Derived events follow their cause without a gap, so an exponential search finds it in about 2 log n reads, once for each page. |
| A repeated payment hid that its authorization had expired. | Each SDK would parse the bytes, and HTTP clients would get nothing. An error would break the rule that a retry returns the signature. | The node sets `transaction_expired`. It parses nothing in a payment's first second. Solana's bytes hold no time, so there it is an estimate: 3 minutes, or three times a blockhash's usual life. |
| Two of three signers showed 0 signatures. | The log's `signers` would be counted again at each replay. | A count of the shares that the node sent. It includes those of unused rounds. |

## The console's pages

One pair of page buttons now stays at the top of a list, 1 Tab from the filter instead of 62. A test of its loading state failed in 5 of
60 runs: a route with `times: 1` that was set just before the request did not hold it. One that is set before the page loads does.
