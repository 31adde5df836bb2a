# Named rules, tagged fields and the ledger's packages

## Problem

The ledger was one package of 8,950 lines with 58 comparisons of the entry version. A comparison did not say which rule it selected, so nobody could tell which ones belonged together. Optional fields were found by testing for remaining bytes, so two features that each added a field had to agree on an order, and each had to write the other's.

## Rules

| Option | Verdict |
| --- | --- |
| A frozen copy of the ledger for each released version | Thousands of duplicated lines, and a state conversion at each switch |
| A struct of booleans, filled from the version | Two edits for each rule, and state that can go stale. Packages without a ledger compare versions too. |
| **A constant for each rule, whose value is its first version** | One line for each rule, and the same machine code as before. The 40 rules of versions 2 and 3 are in `core/logformat/rule`. |

## Fields

`codec.Fields` is a string that holds its own encoding. That keeps records comparable, costs no byte and no allocation while it is empty, and has exactly one encoding, which the hash chains need. A new field edits no encoder. The cost is a decoding at each access, so a field that every payment reads should be positional. Protocol Buffers were rejected because their encoding is not canonical.

An unknown tag is an error of a later version. Skipping it would let an earlier auditor verify an event without a field that changes its meaning.

## Packages

`record` (encodings), `state` (keys, caches and roles), `query` and `inspect` took 3,700 lines. The move was made by a program that followed the type checker's references, and the golden logs of all three versions gave the same states afterwards.

Embedding `state.Store` in `Ledger` would have kept the call sites short, but it would have exported `Set` and `Delete` to every holder of a ledger. It is a private field instead. The fields of `state.Payment` are now visible to the coordinator, which must not write them; typed calls in place of shared pointers would close that.
