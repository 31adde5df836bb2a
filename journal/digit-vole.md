# The digit VOLE and its security argument

**This is our own composition. A model wrote the argument, and it has had no outside audit.** A mistake can leak a wallet's key, so the node setting `digit_vole` is off by default. The papers were not available: what is said of them comes from their abstracts and from the code of `internal/crypto/dkls`. The bounds below are derived from scratch.

## The problem

Without a correlation pool, a Base payment needs six random VOLEs by oblivious transfer (OT). DKLs23's Protocol 5.2, here called the *bit VOLE*, sends three field elements for each of Bob's 512 choice bits. That is 308 KB a payment, so links of 1 Gbit/s carry 2,400 a second. The *digit VOLE* sends three elements and seven blocks for each of 56 *digits* of 8 bits, which is 83 KB a payment.

## What it must realize

DKLs23's random VOLE (Functionality 3.5) on random inputs. Alice gets `a[0..1]` and `c[0..1]`, Bob gets `b` and `d[0..1]`, and `c[i] + d[i] = a[i]·b` modulo the group order q. An honest Alice's `a` and an honest Bob's `b` are uniform, and hidden from the other. A dishonest party may choose its own outputs, and may abort. Signing does not change.

## Assumptions

| | Assumption | Does the bit VOLE need it? |
| --- | --- | --- |
| A1 | The OT extension (SoftSpokenOT, unchanged) gives Alice `Δ` and rows `K`, and Bob bits `β` and rows `M = K ⊕ β·Δ`, of 128 bits each. A dishonest Alice may choose `Δ` and `K`, but they are fixed once Bob's extension message exists, and `β` is uniform to her. A dishonest Bob may choose `β` and `M`. He may also guess parts of `Δ`, and is banned if he is wrong. After the channel's setup, a guess names all four bits of one or more of the extension's 32 trees. | Yes |
| A2 | SHA-256 with a domain prefix, `H`, is a random oracle. | Yes |
| A3 | AES-128 under public keys, `E`, is an ideal cipher. It protects only Alice. | It needs a correlation-robust hash from AES. The **circular** use, in which `Δ` is both in the input and added to the output, is new. |
| A4 | A failed check ends the channel, discards its whole batch, and bans the peer's operator. | Yes |
| A5 | The connection is authenticated and private, and a node's random generator never repeats. | Yes |

## Protocol

A *channel* belongs to one ordered pair of nodes and has one `Δ`. A *batch* has 16 *instances*, each of which yields one correlation. An instance owns 512 OTs, uses the first 448, and discards the others. Digit `j < 56` uses the OTs `8j + l` for the levels `l < 8`, written `K_l`, `M_l` and `β_l`. Bob's digit is `p_j = Σ (1 − β_l)·2^l`.

**Keys.** Each digit has 13 public AES keys: `k_1..k_7` for the levels, and `k′_0..k′_5` for the pads. They are outputs of AES-CTR under a hash of the channel's ID, at a counter that encodes the batch, the instance, the digit and the purpose. AES is a permutation, so **no two keys of a channel are equal.** Let `h(k, x) = E_k(x) ⊕ x`, and `σ(low, high) = (high, low ⊕ high)` on 64-bit halves. Both `σ` and `x ↦ σ(x) ⊕ x` are linear bijections.

1. **Trees** (Half-Tree, ePrint 2022/1431). For each digit Alice starts with the nodes `s_0 = K_0` and `s_1 = K_0 ⊕ Δ`. At level `l = 1..7`, each node `s_y` with `y < 2^l` becomes `h(k_l, σ(s_y))`, and `s_(y+2^l)` becomes that XOR the old `s_y`. So each level's nodes XOR to `Δ`. She sends `t_l = K_l ⊕` (the XOR of the lower half).
2. Bob has `M_0 = s_(β_0)`. `t_l ⊕ M_l` is the XOR of the half `β_l`, in which he lacks one node. So he learns every leaf except `s_(p_j)`.
3. **Sums.** Leaf `x` has a pad `r_x` of three field elements, each from two blocks `h(k′_i, s_x)`. Alice draws `a[0..2]` once for the instance. For each digit she computes `u_j = Σ r_x` and `v_j = Σ x·r_x`, and sends `e_j = a − u_j`.
4. Bob computes `d_j = Σ (p_j − x)·r_x + p_j·e_j`, in which the missing leaf has the weight zero. That is `p_j·a − v_j`.
5. **Check.** `(θ_0, θ_1) = H(id, every t_l and e_j of the instance)`, where `id` hashes the channel, the batch's extension message and the instance's index. Let `⟨w⟩ = θ_0·w[0] + θ_1·w[1] + w[2]`. Alice sends `η = ⟨a⟩` and `μ = H(id, ⟨v_0⟩, …, ⟨v_55⟩)`. Bob requires `μ = H(id, p_0·η − ⟨d_0⟩, …)`.
6. **Gadget.** Only after all 16 instances have passed, Bob draws a fresh seed of 256 bits and sends it. `g_j = 256^j` for the *head*, `j < 32`. For the *tail*, the other 24 digits, `g_j = H(seed, j)`. Then `b = Σ g_j·p_j`, `d = Σ g_j·d_j` and `c = Σ g_j·v_j`, for the columns 0 and 1.
7. Alice stores her halves and acknowledges, and only then Bob stores his. This step is for liveness: a signing message could otherwise overtake the seed.

Steps 1, 3 and 5 are one message. Field elements are 256-bit strings read modulo q. With `R = 2^256 − q < 2^128.35`, each is within `δ = R/2^256 < 2^-127.6` of uniform.

### Choosing the VOLE

Bob's offer of base OTs has one of two message kinds, which says whether his setting is on. Alice answers with the digit kind only if the offer has it and her setting is on. Bob accepts that answer only to such an offer.

- A node whose setting is off runs no step above, whatever its peer sends.
- Both kinds are hashed into the channel's ID, from which all contexts, keys and correlation IDs derive. A channel keeps its VOLE for life, and ignores the other's messages. Each offer draws a new `Δ`, and each answer is used once. So no `Δ`, seed or OT serves both protocols.
- A third party cannot change the kinds (A5). The peer can always choose the bit VOLE, as if its setting were off. That is the default protocol, and costs only bytes.

## A dishonest Alice

She may send any trees, and **nothing but step 5 checks them.** The argument uses no property of AES or of the trees.

### Lemma 1: a passed check is a correct product and a guess

By A1, her `Δ`, `K` and message determine what Bob would compute in step 4 for *each* value `p` of digit `j`. Call it `D_j(p)`. The simulator can compute all 56·256 of them. They are fixed before `θ` is drawn: `θ` hashes every `t_l` and `e_j`, and `id` is unpredictable until `K` is fixed.

For `p ≠ p′`, define the *slope* `(D_j(p) − D_j(p′))/(p − p′)`, a vector of three elements. An instance has `56·(256·255/2) < 2^20.81` slopes, so fewer than `2^40.61` pairs of them. Two different slopes `A` and `A′` have `⟨A⟩ = ⟨A′⟩` for at most one value of `θ_0` or of `θ_1`, and never if they differ only in column 2. A value has a probability of at most `2^-255`. So with `Q` queries to `H`, she finds a `θ` that merges two different slopes with a probability below `Q·2^-214`. Assume that she does not.

Except with the probability `Q²·2^-257 + 2^-256`, the check can pass only if she has queried exactly one preimage `(id, m_0, …, m_55)` of `μ`. Let `S_j = {p : p·η − ⟨D_j(p)⟩ = m_j}`. **The check passes exactly if `p_j ∈ S_j` for every `j`.**

Any two values in any `S_j` have a slope with `⟨A⟩ = η`. So all those slopes are one vector `a*`, across all digits. (If no set has two values, take `a* = 0`.) Hence `D_j(p) = p·a* − v*_j` on all of `S_j`, for one `v*_j`. If the check passes, `d = a*·b − c*` with `c* = Σ g_j·v*_j`, for every gadget. The simulator gives `a*` and `c*` to the functionality.

What remains of her power is the guess `S = S_0 × … × S_55`. It passes with the probability `π = |S|/2^448`, with which the simulator passes it too. Bob's digits are then uniform on `S`. He uses them for nothing but `b` and `d`.

### Lemma 2: one guess hardly biases b

`S` is fixed before the gadget exists, except with the probability `Q·2^-256` of guessing the seed. Treat the tail's weights as uniform, which costs `24·δ < 2^-123` a batch.

Let the head of `S` have `π_h·2^256` values and its tail `T = π_t·2^192`, so `π = π_h·π_t`. Take two independent draws from `S`.

1. If their tails differ, their `b` are equal with the probability `1/q` over the gadget, because q is a prime above 255.
2. If their tails are equal, which has the probability `1/T`, their heads must be congruent as 256-bit integers. At most `R` pairs of different integers are. So that probability `C` has `q·C − 1 ≤ (1 − π_h)/π_h + 2^-126/π_h²`.
3. The collision probability `P` of `b` thus has `q·P − 1 = (q·C − 1)/T`.
4. By Cauchy-Schwarz and Jensen, as in the leftover hash lemma, `(g, b)` is within `½·√(q·P − 1)` of `g` and a uniform element.
5. She gains that only if she passes. Multiplying by `π` gives `2^-97·√(π·(1 − π_h) + π_t·2^-126)`.

As `1 − π_h ≤ 1 − π`, **one instance gives her at most `2^-97·√(π·(1 − π)) + 2^-160`.** Without a guess, `π = 1`, and only the second term is left. That is why the head is not random: with 56 random weights, every honest instance would add `2^-97`.

The instances of a batch share the gadget. Their digits are independent, so their distances add, and a batch passes no more often than its instances would one after another. The distance covers the gadget itself, so she gains nothing by acknowledging only the batches whose gadget she likes.

### Lemma 3: all guesses before the ban

A guess excludes at least one value of one digit, so `π ≤ 255/256`. Let `V` be the most that the first terms can sum to before a check fails. Then `V ≤ 2^-97·√(π·(1 − π)) + π·V` for the best `π`, so `V ≤ 2^-97·√(π/(1 − π)) ≤ 2^-97·√255 < 2^-93`.

A failure tells her about the digits of its own batch, which is discarded. Other batches have independent digits (A1).

**Result.** For `N` instances and `F` failed checks, her advantage is below

    (F + 1)·2^-93  +  N·2^-126  +  Q·2^-213  +  Q²·2^-257

beyond that against A1. `Q` includes Bob's own queries. `F` exceeds one because each of Bob's nodes bans by itself, checks with several of her nodes can run at once, and a crash or a key epoch can lose a result before its ban is stored. The bound stays below `2^-80` up to `F = 4,000` and `N = 2^44`.

## A dishonest Bob

Any bits `β` are valid digits, so he has no malformed input. A1 gives the simulator his `β` and `M`. The simulator sends uniform `t_l`, `e_j` and `η`, computes each `d_j` as an honest Bob would, and sends `μ = H(id, p_0·η − ⟨d_0⟩, …)`. When his seed arrives, it gives `b = Σ g_j·p_j` and `d = Σ g_j·d_j` to the functionality. Any seed is harmless, because the product holds for every gadget, and Alice uses nothing of the batch before she has the seed.

### Lemma 4: the missing nodes hide Δ and the missing pad

At each level Bob lacks one node. The level XORs to `Δ`, so that node is `w ⊕ Δ`, where `w` is the XOR of the nodes that he knows. Apart from values that he can compute, a digit's messages depend on 13 blocks:

- For each level, `t_l` is equivalent to the sibling `z = E_k(σ(w ⊕ Δ)) ⊕ σ(w ⊕ Δ) ⊕ β_l·(w ⊕ Δ)`.
- For each block of the missing pad, `z = E_k(w ⊕ Δ) ⊕ w ⊕ Δ`.

Each has its own key, so **each key of the channel is applied to one input that depends on `Δ`.** That holds even if he chooses equal rows `M`, and although he knows the keys beforehand.

Replace every `z` with a uniform block, and draw `Δ` at the end. Given `w` and `z`, a value of `Δ` implies one input and one output of `E_k`. Both are bijections of `Δ`, by the property of `σ`. The two experiments differ only if one of his queries under `k`, in either direction, has that input or that output. So a query excludes at most two values of `Δ`. Without such a query, the ideal cipher gives the implied pair a probability of at least `2^-128`, so each view is at least as likely in the real experiment. The distance is at most `2·Q′/2^128` for `Q′` queries. `Q′` includes the fewer than `2^17` for each instance that an honest Bob makes, on the nodes that he knows.

A guess under A1 whose outcome leaves a fraction `f` of the values of `Δ` multiplies this by `1/f`, and has that outcome with the probability `f`. A failure helps him as much as a pass, because he can sign first and guess afterwards. So each possible outcome of his guesses adds the distance once. An uncertain guess passes at most half the time, so 129 outcomes cover all but `2^-128` before a failure, which costs up to 8 bits. This entry first claimed that guesses gain nothing, and [a review](digit-vole-review-bounds.md#guesses-of-δ) corrected it. Channels have independent `Δ`. Their keys derive from an ID that includes Alice's fresh answer, so they coincide only by chance, and a query attacks one channel.

### Lemma 5: the messages hide a

With uniform missing pads, each `e_j` is uniform and independent of `a`, up to `δ` for each of its 168 elements. `θ` depends only on messages. `a[2]` appears nowhere else, so `η` is uniform and independent of `a[0..1]`. The real `⟨v_j⟩` equals `p_j·η − ⟨d_j⟩`, so `μ` is a function of his view. Alice's `c` equals `a·b − d`, as in the functionality.

**Result.** His advantage is below

    (F + 1)·Q′·2^-119  +  N·2^-120

beyond that against A1. The second term is `171·δ` for each instance, where the bit VOLE has `1,539·δ`. It stays below `2^-80` only up to `N = 2^40`.

## What differs from the papers, and why

| Part | Published | Here | Why |
| --- | --- | --- | --- |
| Rows | DKLs23: one for each bit | One for each digit | A row costs 96 bytes, whatever its radix. |
| Sums over all leaves but one | SoftSpokenOT: in characteristic 2, with the extension's receiver owning the tree | Modulo q, with integer weights, and Alice owning the tree | The product is needed modulo q. |
| Tree | Half-Tree: one hash for all levels, against passive parties | A key for each level and pad block | Bob chooses `M`. With one key in two trees, equal rows and different bits would give him `Δ`. Leaves are never used unhashed, because they XOR to `Δ`. |
| Check of the trees | SoftSpokenOT: a separate one | None | Lemma 1 covers any function `D_j`. A separate check would permit guesses too. |
| `θ` | DKLs23: hashes the input corrections | Also the tree corrections | Otherwise she could choose the slopes after `θ`. |
| Gadget | DKLs23: a public constant | Powers, and weights that Bob draws after the check | With a known gadget she can keep the half of each digit's values that suits one Fourier coefficient. [The bound for bits](number-of-ots.md) then gains at most 3.3 bits a digit, 185 in all, and needs over 416. No attack is known, but no bound either. |
| Digits | | 56 | A prototype had 54, for which Lemma 3 gives `2^-85`. The kernel computes four trees at once, so 56 cost the same CPU time and 3% more bytes. |

Plain GGM trees would avoid the circular assumption, at an estimated 116 KB a payment. They were not built, because Lemma 4 holds in the model that the bit VOLE's hash already uses for AES.

## What this does not cover

- A1 itself: the base OTs, the punctured PRFs and the extension's check under Fiat-Shamir.
- DKLs23's theorem, and its composition with a VOLE that has a statistical error.
- Side channels. Bob keeps the missing node at position 0 of his array, so that no address or branch depends on a digit. Without AES instructions, Go's AES is not constant-time, for either VOLE.
- Resumed memory snapshots, which repeat the generator (A5).

## Implementation

The code is in `internal/crypto/dkls`: `digittree.go` has steps 1 to 4, `digitvole.go` the check and the gadget, `multiply.go` a batch, and `gadget.go` steps 6 and 7. The guards have the rule S10.

- Two batches of a channel can be checked at once. Their results apply in order, and a failure discards all that have not been applied, so Lemma 3 counts them as one after another.
- Bob decides which batches get a gadget. Alice erases a batch at its first one, drops halves that are out of order, and keeps at most 48 batches without one.
- `TestDigitVOLEMatchesItsSpecification` recomputes Alice's message from this text with `crypto/aes` and `math/big`. The tests of a cheating Alice confirm Lemma 1 on examples: a guess passes only if it is right, and the product is then correct.

`BenchmarkSignature` gives the CPU time of a whole signature at all three signers. Each figure is one run on a loaded machine.

| Instructions | Bit VOLE, ms | Digit VOLE, ms |
| --- | ---: | ---: |
| AVX-512 with VAES | 2.3 | 3.1 |
| AVX2 with 256-bit VAES | 5.1 | 5.5 |
| AVX2 with AES-NI | 5.3 | 7.8 |

So the digit VOLE gains only where the link is the limit. [The rates on real processes](ot-fallback.md#results) reach 4,100 a second at 1 Gbit/s, against 2,300.
