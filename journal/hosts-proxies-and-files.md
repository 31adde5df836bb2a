# MCP hosts, proxies and saved files

These parts followed their specifications, and failed with what users run.

## MCP hosts

No host with a language model was run. The OpenAI Agents SDK's MCP client got `pay`'s answer after 3.0 s from a relay that took 10 s, and the response of a seller that took 7 s on its retry, for one paid request. The other forms below come from the hosts' issue trackers.

| A host | Before | Now |
| --- | --- | --- |
| Passes a schema to OpenAI's API | `get_budget` had no `properties`, which fails the whole request | Every schema has them, and only scalar types, as Gemini needs |
| Sends `null` for an absent argument (CrewAI, NeMo) | A validation error | It is absent |
| Sends a number for a string or the reverse, an object for `body`, or all arguments as one string | A validation error | It is converted. A number keeps its digits, so no amount passes through a float here. |
| Adds its own fields (n8n) | A validation error | They are dropped |
| Allows a call 5 s (the OpenAI Agents SDK) | `pay` timed out, and settled | `pay` answers after 3 s, and the delivery continues |

Declaring unions of types would be simpler than converting, but Gemini rejects them. Ignoring every unknown argument would pay dollars for `currency: EUR`, so only the read-only tools do.

A short timeout is worse for `fetch_paid`: the seller is paid, the response is dropped, and the reference seller does not deliver twice. Answering "try again" after 3 s would cost a model's turn for each slow seller under every host. So the purchase outlives its call, and a retry joins it or gets the kept response. That is lost with the process.

## Binding a purchase to its request

The cluster compares intents, so a hash of the method, URL, content type and body in the description makes another request a conflict in every process, without local state. The description starts with the method and URL, because the model writes the rest. It omits the query, which can hold keys. A stored payment without a description is resumed as before: calling it a conflict would invite a second payment for a purchase that an SDK or the previous release began.

The balance check fails only for a known shortage. A purchase that is already signed skips it, since its own payment may have emptied the wallet. Through a relay the check is a preflight, which holds the amount for 10 s, so an RPC server comes first.

A second review found that a POST which a 301 or 302 turned into a GET was paid for, so the agent got another resource than its approvers had read. The SDKs now pay after such a change only for a 303, which asks for it. The check before signing also ignored a payee without a token account, even when the relay reported it.

## Proxies

A reading of the code said that neither SDK used `HTTPS_PROXY`. A test showed that the Go SDK did. Node's `fetch`, `http2` and `https` do not, so the TypeScript SDK opens a CONNECT tunnel for the cluster, and gives `fetch` a dispatcher of `undici`, which it loads only then. The `fetch` of Node 26 rejects a dispatcher of version 6; version 7 works on Node 20 and 26. Like Go, it never uses a proxy for loopback addresses. The reference x402 scheme creates its own RPC client, so the SDK's builder replaced it.

`fetch_paid` checks the address of each connection, which a proxy hides. It now gives the proxy only `https` requests whose host has no private address locally. A private server behind the proxy then still needs a trusted certificate for the name.

## Files

JSON was parsed as YAML, which rejects `\/`, surrogate pairs and some characters. Formatting a policy had the same fault. Both now build YAML nodes from JSON's tokens, so the converter and its line numbers are shared.

A Safe payout file whose receivers were ENS names had one valid column, `token_address`, so the USDC contract became the only payee. Adding `receiver` to the known headers would fix that file alone. A column whose header names a token is now never chosen, and USDC's four addresses are rejected in any column.

`labels_only` still rejects "Ops wallet - Q3", because "Cloud - no pagar" has the same form. The manual's recipe for Safe's address book uses `accept_all`.
