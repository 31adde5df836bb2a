# Solana messages in the log

A standard transfer is about 270 bytes and an x402 one 367, and every replica stores it for ever.
Nearly all of it follows from the wallet, the payee, the amount and the request ID, which the log
already holds.

| Form | Bytes | `Expand` and `Check`, token accounts cached |
| --- | --- | --- |
| A template of the SDK's layout, plus the blockhash | 33 | 0.93 µs, 1 allocation |
| Dictionary of known keys, for an x402 layout | 147 | 1.9 µs, 7 allocations |

The x402 form keeps a fee payer, a blockhash and a random memo of 32 bytes each. Both forms are kept:
the template is the common case, and the dictionary covers any other builder. The template does not
call `BuildTransfer`, so the builder can change without changing what old logs expand to.

Deriving a token account takes 10.8 µs, because each attempt decompresses a point, so there is a cache
of 2^21 owners. It is one per process, since the function is pure and the builder needs it too.

The verifier's fuzz test compares our parser with `gagliardetto/solana-go`. In 242,000 inputs it found
no message that we accept and that library reads differently.
