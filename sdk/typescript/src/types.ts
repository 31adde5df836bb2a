// The JSON documents of the HTTP API, with its field names. api/openapi.yaml is their reference.

/** Dollars with at most six decimals, such as "12.50". Responses always have six. */
export type Amount = string;
/** An Ed25519 public key in hex. */
export type PublicKey = string;
/** A time in RFC 3339 format. */
export type Timestamp = string;
/** An unsigned 64-bit integer. Responses use a bigint only above `Number.MAX_SAFE_INTEGER`. */
export type Uint64 = number | bigint;
export type Chain = "solana" | "base";

/** What an agent says that a transaction does. */
export interface Intent {
  asset: "USDC";
  payee: string;
  amount: Amount;
  description?: string;
}

/** A transfer that the admin quorum authorizes. No payee list, cap or freeze applies to it. */
export interface Withdrawal {
  /** "USDC", "SOL", "ETH", or the address of another token's mint or contract. */
  asset: string;
  payee: string;
  /** A decimal integer in the asset's smallest unit, such as micro-dollars, lamports or wei. */
  units: string;
  /** Bounds the fee and rent; 2,200,000 lamports or 10^14 wei by default. */
  max_fee?: Uint64;
  description?: string;
}

export interface AgentRotation {
  old_key: PublicKey;
  /** Inherits the expiry of `old_key`. If it is absent, `old_key` is only removed. */
  new_key?: PublicKey;
  wallets: string[];
}

/** A payment or a withdrawal that was signed in a log which a recovery has lost. */
export interface LostPayment {
  wallet: string;
  request_id: string;
  payee: string;
  /** Zero for a withdrawal. */
  amount: Amount;
  /** The key that made the payment. An offset of an agent requires it. */
  agent?: PublicKey;
  /** All that the line counts. A request needs it. The lines of a request ID replace its earlier offsets. */
  offsets?: Offset[];
  /** The cluster only stores these three, from which `cuvane business reconcile` computes `offsets`. */
  unlisted_payee?: boolean;
  groups?: string[];
  successors?: boolean;
  /** In lamports or wei. */
  fee?: Uint64;
  /** The chain's ID of the transaction, or the wallet's signature in the chain's notation. */
  transaction_id?: string;
  /** The SHA-256 of the signed message on Solana, or of the signed digest on Base. No other request ID can have those bytes. */
  payload_hash?: string;
  /** It was open at the recovery, or operators reported it. `transaction_id` is its `seal_id`, if it has one. */
  dropped?: boolean;
}

/** What a {@link LostPayment} adds to one counter. */
export interface Offset {
  /** `agent` includes the keys that have replaced the line's agent by rotation, and `agent_key` does not. */
  counter: "wallet" | "unlisted_payees" | "agent" | "agent_key" | "business" | "group";
  group?: string;
  amount: Amount;
  /** In lamports or wei. */
  fee?: Uint64;
}

export interface Reconciliation {
  /** The current version of the business policy. */
  policy_version: number;
  /** At most 2,000. */
  payments: LostPayment[];
  /** The list continues in another part, whose `previous` is the change ID of this one. */
  has_more?: boolean;
  previous?: string;
  /** {@link Budget.wallet_edit_count}, if the budget has one. */
  wallet_edit_count?: number;
  /** In the last part, {@link Budget.unreconciled_hash}. It states that the list has considered those payments. */
  unreconciled_hash?: string;
  /** Only in the history of earlier releases. */
  count_only_listed?: boolean;
}

export interface Suspension {
  suspended: boolean;
  reason?: string;
  /** Identifies the platform's latest request. */
  revision?: string;
}

/** The addresses that no business's agents may pay. */
export interface DeniedPayees {
  /** Each address that any shard denies. */
  payees: string[];
  /** Those that lack some of `payees`, because a change is running, was interrupted, or was lost in a recovery. */
  incomplete_shards: number[];
}

/** The numbers of a business's final payments on one UTC day. */
export interface Usage {
  business: string;
  day: string;
  signed: number;
  refused: number;
  /** An earlier release did not count the business's payments on or before this day. */
  partial: boolean;
}

/** The number of some payments, and the sum of their amounts in dollars. */
export interface PaymentSum {
  count: number;
  amount: string;
}

/** The signed and failed payments of one key. Each is in one sum. A signed one counts even if it never settles. */
export interface Totals {
  /** Absent for the whole business, and for the payments without a group or a known agent. */
  key?: string;
  /** Set only with `daily`. */
  day?: string;
  purchases: PaymentSum;
  internal_transfers: PaymentSum;
  /** A withdrawal of another asset than USDC adds no amount. */
  withdrawals: PaymentSum;
  failed: PaymentSum;
  /** The most that the signed payments can cost their wallets in fees and rent, as decimal integers. */
  max_fees_lamports: string;
  max_fees_wei: string;
}

/** Selects and groups totals. Without `by`, an item covers the whole business. */
export interface TotalsFilter {
  by?: "wallet" | "payee" | "agent" | "group";
  /** Selects one wallet, payee, agent or group, according to `by`. */
  key?: string;
  /** Gives each UTC day its own item. */
  daily?: boolean;
  /** UTC days, as YYYY-MM-DD. `since` is inclusive and `until` is exclusive. */
  since?: string;
  until?: string;
}

/** A business in the platform's list. */
export interface BusinessSummary {
  id: string;
  frozen: boolean;
  suspended?: boolean;
}

export type PaymentStatus = "pending_approval" | "approved" | "signing" | "signed" | "refused" | "failed";

export type ReasonCode =
  | "payee_not_allowed"
  | "per_payment_limit_exceeded"
  | "daily_cap_exceeded"
  | "business_cap_exceeded"
  | "business_monthly_cap_exceeded"
  | "group_cap_exceeded"
  | "payee_cap_exceeded"
  | "monthly_cap_exceeded"
  | "rolling_cap_exceeded"
  | "unlisted_limit_exceeded"
  | "unlisted_cap_exceeded"
  | "agent_daily_cap_exceeded"
  | "agent_total_cap_exceeded"
  | "fee_cap_exceeded"
  | "rate_limit_exceeded"
  | "transaction_mismatch"
  | "transaction_invalid"
  | "fee_limit_exceeded"
  | "duplicate_transaction"
  | "wallet_frozen"
  | "business_frozen"
  | "business_suspended"
  | "payee_denied"
  | "agent_revoked"
  | "approval_rejected"
  | "canceled"
  | "expired"
  | "signer_disagreement"
  | "bad_share"
  | "seal_lost"
  | "outcome_unknown";

/** Explains a refused or failed payment. `limit` and `remaining` accompany a limit in dollars. */
export interface Reason {
  code: ReasonCode;
  message: string;
  limit?: Amount;
  remaining?: Amount;
  /** The operator that signed the objection of a `signer_disagreement`. */
  objector?: number;
}

export interface PolicyVersion {
  business: number;
  wallet: number;
}

/** A payment in any state. */
export interface Payment {
  request_id: string;
  wallet: string;
  status: PaymentStatus;
  intent: Intent;
  /** The bytes to sign, in base64. */
  transaction?: string;
  /** The wallet's signature, in base64. */
  signature?: string;
  agent: PublicKey;
  /** Set for a withdrawal. `intent` then has its asset, and an amount of 0 unless that is USDC. */
  withdrawal?: Withdrawal;
  reason?: Reason;
  policy_version: PolicyVersion;
  /** The UTC date that the payment was charged to. */
  day?: string;
  signers?: number[];
  approval_digest?: string;
  approvals_required?: number;
  approved_by?: PublicKey[];
  rejected_by?: PublicKey;
  /** The business's wallet that an internal transfer pays. */
  payee_wallet?: string;
  /** Only the policy's `unlisted_payees` allows the payee. */
  unlisted_payee?: boolean;
  /** Why a freeze, the payees or the limit for one payment would refuse this open payment after its approval. */
  expected_refusal?: Reason;
  /** Those whom an unmet tier names, and who have not approved. */
  awaited_approvers?: string[];
  /** The chain no longer accepts the signed transaction, which may have executed before. Lists and events omit it. */
  transaction_expired?: boolean;
  /** Identifies each approver's latest decision, while the payment is open. */
  decision_ids?: Record<PublicKey, string>;
  /** Only in lists of payments. A log that a recovery dropped may have signed this request ID too. */
  may_have_other_signature?: boolean;
  /** On a refusal: a log that a later recovery lost may have signed it. Outside lists and events, it reads `failed`. */
  before_recovery?: boolean;
  /** Only in lists of payments. What reconciliations have listed for this request ID. */
  lost_transaction_ids?: string[];
  /** Unix milliseconds. Only a request with a later timestamp completes an `approved` payment. */
  latest_timestamp?: number;
  created_at: Timestamp;
  expires_at?: Timestamp;
  decided_at?: Timestamp;
}

/** A payment whose signature the SDK verified against the wallet's confirmed address. */
export interface SignedPayment extends Payment {
  status: "signed";
  transaction: string;
  signature: string;
}

/** A payment whose amount is reserved and that may still be signed. */
export interface OpenPayment extends Payment {
  status: "pending_approval" | "approved" | "signing";
}

export interface CheckResult {
  allowed: boolean;
  approvals_required: number;
  reason?: Reason;
  policy_version: PolicyVersion;
  /** The operators whose deny rules match. An allowed payment is still refused if one of them is among its three signers. */
  denied_by?: number[];
}

/** A person counts once toward a quorum or an approval tier, whichever of their passkeys or key file signs. */
export interface Person {
  /** The roles of the passkeys. */
  roles?: ("admin" | "approver" | "reader")[];
  /** The person's key file, which has its roles from `admins`, `approvers` and `readers`. */
  key?: PublicKey;
  passkeys?: Passkey[];
}

/** A WebAuthn credential, which signs only on the console at `origin`. */
export interface Passkey {
  device?: string;
  origin: string;
  /** Base64. */
  credential_id: string;
  /** The base64 of a P-256 or Ed25519 SubjectPublicKeyInfo. */
  public_key: string;
}

export interface BusinessPolicy {
  version: number;
  admins: PublicKey[];
  admin_quorum?: number;
  approvers?: PublicKey[];
  /** Keys that read all that admins can, and change nothing. */
  readers?: PublicKey[];
  /** Enrolls passkeys, under the name of their person. */
  people?: Record<string, Person>;
  /** By address. A name allows no payment. */
  payee_names?: Record<string, string>;
  daily_cap?: Amount;
  monthly_cap?: Amount;
  /** Named budgets that wallet policies can refer to. */
  groups?: Record<string, GroupLimits>;
  payee_lists?: Record<string, string[]>;
  /** How long a withdrawal waits after its quorum, and an edit that would avoid that wait. */
  withdrawal_delay_seconds?: number;
  /** A withdrawal to one of these does not wait. */
  withdrawal_payees?: string[];
  frozen?: boolean;
  /** A read of a frozen policy has it. An edit with it lifts only that freeze, and one without lifts none. */
  freeze_id?: string;
  /** A read of an edited policy has it. Send it back unchanged, so that the edit replaces no later one. */
  base_version?: number;
}

export interface WalletPolicy {
  version: number;
  agents: PublicKey[];
  payees: string[];
  per_payment_limit: Amount;
  daily_cap: Amount;
  /** `approvers` has the only ones who count for its tier: names in the business's `people`, or keys. */
  approvals?: { above: Amount; required: number; approvers?: string[] }[];
  frozen?: boolean;
  /** A read of a frozen policy has it. An edit with it lifts only that freeze, and one without lifts none. */
  freeze_id?: string;
  /** A read of an edited policy has it. Send it back unchanged, so that the edit replaces no later one. */
  base_version?: number;
  /** The entry of the business's `groups` whose caps the wallet shares. */
  group?: string;
  payee_lists?: string[];
  payee_daily_cap?: Amount;
  monthly_cap?: Amount;
  rolling_24h_cap?: Amount;
  payments_per_minute?: number;
  agent_expiry?: Record<PublicKey, Timestamp>;
  /** Each entry needs at least one cap. Such an agent reads and cancels only its own payments. */
  agent_limits?: Record<PublicKey, AgentLimits>;
  /** Allows other payees within both limits. Beyond them a payment is refused, or needs `required_approvals`. */
  unlisted_payees?: { per_payment_limit: Amount; daily_cap: Amount; required_approvals?: number };
  /** Allows payments to the business's other wallets, or to those whose IDs start with `wallet_prefix`. */
  internal_transfers?: { wallet_prefix?: string };
  approval_timeout_seconds?: number;
  max_fee_lamports?: Uint64;
  max_fee_wei?: Uint64;
  /** The fees and rent of a day. The default follows the dollar caps. */
  daily_fee_cap_lamports?: Uint64;
  daily_fee_cap_wei?: Uint64;
  max_authorization_seconds?: number;
}

export interface NewWallet {
  id: string;
  chain: Chain;
  policy: WalletPolicy;
}

/** The use of a daily cap. `signed` and `reserved` are disjoint. */
export interface Budget {
  day: string;
  daily_cap?: Amount;
  signed: Amount;
  reserved: Amount;
  /** No payment is signed, whatever the caps leave. */
  business_frozen?: boolean;
  /** No payment is signed until the platform resumes the business. */
  business_suspended?: boolean;
  /** For a business, from a recovery until its reconciliation: the payments that were open or reported. */
  unreconciled?: Amount;
  unreconciled_hash?: string;
  /** For a frozen business, the changes since the freeze that created or edited wallets. */
  wallet_edit_count?: number;
  /** The least that is left under any cap on the whole total or on the caller. `limited_by` names it. */
  remaining?: Amount;
  limited_by?: "daily_cap" | "monthly_cap" | "rolling_24h_cap" | SharedCapName | AgentBudget["limited_by"];
  /** Only a business has these three. `signed_in_month` includes `signed`. */
  monthly_cap?: Amount;
  signed_in_month?: Amount;
  groups?: Record<string, GroupBudget>;
  /** A wallet's fees and rent of the day, in lamports or wei. `limited_by` names a cap that leaves less than `daily_cap`. */
  fees?: { daily_cap: Uint64; signed: Uint64; reserved: Uint64; remaining: Uint64; limited_by?: Budget["limited_by"] };
  unlisted_payees?: { daily_cap: Amount; signed: Amount; reserved: Amount; remaining: Amount; fees_remaining: Uint64 };
  /** The agents with limits. Such an agent gets only its own entry. */
  agents?: Record<PublicKey, AgentBudget>;
}

export type SharedCapName = "business_daily_cap" | "business_monthly_cap" | "group_daily_cap" | "group_monthly_cap";

export interface GroupLimits {
  daily_cap?: Amount;
  monthly_cap?: Amount;
}

export interface GroupBudget extends GroupLimits {
  /** The current day's part of `signed_in_month`. */
  signed: Amount;
  signed_in_month: Amount;
  reserved: Amount;
  /** The least that is left under any cap of the group or of its business. `limited_by` names it. */
  remaining?: Amount;
  limited_by?: SharedCapName;
  wallet_count: number;
}

export interface AgentLimits {
  daily_cap?: Amount;
  /** Bounds a sum that never resets. */
  total_cap?: Amount;
}

export interface AgentBudget extends AgentLimits {
  /** The current day's part of `signed_total`. */
  signed: Amount;
  signed_total: Amount;
  reserved: Amount;
  remaining: Amount;
  limited_by: "agent_daily_cap" | "agent_total_cap";
  /** The least that either cap leaves for fees and rent, in lamports or wei. */
  fees_remaining: Uint64;
}

export interface AddressProof {
  /** The key epoch of all the signatures. It is absent in the first, which is 0. */
  epoch?: number;
  /** The operators that hold shares of an earlier key epoch. If it is absent, the signers are the holders. */
  holders?: number[];
  path: string[];
  signatures: { operator: number; signature: string }[];
}

export interface WalletDetails extends NewWallet {
  address: string;
  budget: Budget;
  address_proof: AddressProof;
  closed?: boolean;
  /** The number of times that an admin has frozen the wallet or its business. */
  freeze_count?: number;
  /**
   * The operators that have not yet confirmed that they hold a share of the key. Fund the wallet once
   * this is absent: until then, one dishonest operator may be able to block its funds.
   */
  unconfirmed_operators?: number[];
  /**
   * A recovery found the key generation unfinished. If the creation returned another address before
   * that, nobody has its key.
   */
  address_may_have_changed?: boolean;
}

/** The answer to a very large repeated creation omits the policies and budgets of its later wallets. */
export type CreatedWallet = Omit<WalletDetails, "policy" | "budget"> &
  Partial<Pick<WalletDetails, "policy" | "budget">>;

/** Closes up to 1,000 wallets, or authorizes one withdrawal from each. */
export interface WalletBatch {
  close?: string[];
  withdrawals?: { wallet: string; request_id: string; withdrawal: Withdrawal }[];
  /** The sum of `freeze_count` over the wallets of `withdrawals`. */
  freeze_count?: number;
}

/** An admin change that is pending or has taken effect. */
export interface Change {
  id: string;
  kind:
    | "business_policy"
    | "wallet_policy"
    | "create_wallets"
    | "withdrawal"
    | "close_wallet"
    | "rotate_agent"
    | "reconciliation"
    | "suspension"
    | "wallet_batch";
  batch?: WalletBatch;
  /** On a pending change that has its quorum. It takes effect when an admin sends it again from that time on. */
  not_before?: Timestamp;
  /** In the list of pending changes, the first sender, if that key is no admin's any more. */
  removed_proposer?: string;
  wallet?: string;
  business_policy?: BusinessPolicy;
  wallet_policy?: WalletPolicy;
  wallets?: NewWallet[];
  rotation?: AgentRotation;
  reconciliation?: Reconciliation;
  suspension?: Suspension;
  request_id?: string;
  withdrawal?: Withdrawal;
  /** The ID of the rotation, closure or batch that this change follows from. */
  cause?: string;
  /** In the list of pending changes, a rotation or a batch that takes no vote in its wallets' current state. */
  obsolete?: boolean;
  /** On a recovery's freeze, the time from which payments and changes may be missing. */
  lost_since?: Timestamp;
  sent_by: PublicKey[];
  required: number;
  time: Timestamp;
}

/** One item of a business's history. Exactly one of `payment`, `change` and `pending_change` is set. */
export interface BusinessEvent {
  sequence: number;
  time: Timestamp;
  payment?: Payment;
  change?: Change;
  /** A change that still waits for admins, without its content. */
  pending_change?: Change;
  /** The caps whose signed total `payment` took to 80%. Approvers do not get them. */
  cap_warnings?: {
    name: NonNullable<Budget["limited_by"]> | "unlisted_daily_cap";
    group?: string;
    limit: Amount;
    signed: Amount;
  }[];
  /** On a recovery's freeze. It differs for each recovery, and never changes. */
  recovery_id?: number;
}

/** Part of a list, which continues while `next_cursor` is set, even after an empty page. */
export interface Page<T> {
  items: T[];
  next_cursor?: string;
}

export interface ClusterDescription {
  cluster_id: string;
  operator: number;
  threshold: number;
  nodes: { operator: number; number: number; url: string }[];
  /** The first manifest in base64. Its SHA-256 hash is the cluster ID. */
  manifest: string;
  /** The certificate of each later manifest in base64, from epoch 1. */
  successors?: string[];
  /** For each shard, the index in `nodes` of its last known leader, or -1. */
  leaders: number[];
  /** Unix milliseconds. It is absent unless the node hears three clocks that agree. */
  cluster_time?: number;
}

export type ProblemCode =
  | "invalid_request"
  | "transaction_rejected"
  | "unauthenticated"
  | "forbidden"
  | "not_found"
  | "request_id_conflict"
  | "version_conflict"
  | "reconciliation_required"
  | "too_large"
  | "incomplete_request"
  | "headers_too_large"
  | "overloaded"
  | "quota_exceeded"
  | "unavailable";

/** An RFC 9457 problem document. */
export interface Problem {
  status: number;
  code: ProblemCode;
  detail: string;
  /** Unix milliseconds. Accompanies a missed deadline or an expired timestamp. */
  cluster_time?: number;
  /** An earlier copy of the signed request was executed, so the problem does not deny its effect. */
  executed?: boolean;
  /** The timestamp has expired, and no copy of the signed request was executed. */
  unexecuted?: boolean;
  /** Accompanies `transaction_rejected`, as `limits` and `cluster_time` do, unless the request was only rejected before. */
  reason?: Reason;
  limits?: TransactionLimits;
  /** Accompanies `unavailable` if the shard has a later recovery than the call names. The client verifies it. */
  recovery?: { time: number; receipt: object };
}

/** The limits that a wallet's policy or a withdrawal sets on a transaction. */
export interface TransactionLimits {
  max_fee_lamports: Uint64;
  max_fee_wei: Uint64;
  max_authorization_seconds: number;
}
