# Renewals are verified against roots, not compared with the previous chain

## Problem
The node built certificate paths by hand, inferred the clients' roots from the previous chain, and spliced old intermediates into new chains: 342 lines after
about 15 fixes. Three expected failures remained: a chain without its renamed upper intermediate and one without a rollover certificate were adopted, and a valid
shorter chain was refused. No inference can fix them, because the same file is complete or not depending on what clients trust.

## Decision
`tls_ca_file` names the clients' roots, and `x509.Certificate.Verify` decides. `TestRenewalVerdictsMatchAClient` compares the verdict with a TLS handshake for every prefix of
every path through 14 authorities, after every valid previous chain, with and without key identifiers. No verdict differs. The file has about 160 lines.

The open question was a private CA without the setting, which is every such operator on the day of the upgrade. The rejected options were judged by reading.

| Option | Result |
| --- | --- |
| Refuse to start | Stops nodes that work. |
| Adopt no renewal | An automatic renewal silently becomes manual, and the certificate expires. |
| Adopt whenever the old chain does not verify either | Adopts an expired leaf, or `cert.pem` in place of `fullchain.pem`. The release refused both. |
| Fail the task from the start | `cuvane status` exits with 2, and a rolling upgrade waits for 0. |
| Rank chains by how far they verify, and never lower the rank | Chosen. Valid renewals are adopted and the task then names the setting. The served chain's rank is computed anew every second, so a held renewal is adopted when it expires. |

## Cost
Without a known root, a renewal that lacks an upper intermediate is held if it is shorter than the served chain, and otherwise adopted and reported; the release completed it from the previous chain if the names were the same.
That report [outlasts a restart](bugs/certificates/shorter-certificate-chain-adopted.md).
