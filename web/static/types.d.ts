// The bodies that internal/business/console returns. Amounts are dollars in strings with six decimals.

export type Role = "admin" | "approver" | "reader";

export interface Session {
  business: string;
  key: string;
  cluster_id: string;
  roles: Role[];
  /** The person of each key. */
  people?: Record<string, string>;
  payee_names?: Record<string, string>;
  /** Why the roles are unknown. */
  outage?: string;
}

export type Decision = "approve" | "reject" | "retract";

export interface Page<Item> { items: Item[]; next_cursor?: string }

export interface Intent { asset: string; payee: string; amount: string; description?: string }

export interface Reason { code: string; message: string; limit?: string; remaining?: string }

export interface Payment {
  wallet: string;
  request_id: string;
  status: string;
  intent: Intent;
  agent: string;
  withdrawal?: { asset: string; units: string };
  reason?: Reason;
  approvals_required?: number;
  approved_by?: string[];
  awaited_approvers?: string[];
  rejected_by?: string;
  unlisted_payee?: boolean;
  payee_wallet?: string;
  expected_refusal?: Reason;
  decision_ids?: Record<string, string>;
  created_at: string;
  decided_at?: string;
  expires_at?: string;
}

export interface CapUse { daily_cap?: string; signed: string; reserved: string }

export interface Budget extends CapUse { day: string; business_frozen?: boolean; business_suspended?: boolean }

export interface SharedBudget extends CapUse { monthly_cap?: string; signed_in_month: string; remaining?: string; limited_by?: string }

export interface BusinessBudget extends Budget, SharedBudget { groups?: Record<string, SharedBudget & { wallet_count: number }> }

export interface WalletBudget extends Budget {
  remaining: string;
  limited_by: string;
  fees: { daily_cap: number; remaining: number };
  unlisted_payees?: { daily_cap: string; remaining: string };
  agents?: Record<string, { remaining: string; limited_by: string }>;
}

export interface Wallet {
  id: string;
  chain: string;
  /** Absent until four operators have confirmed it. */
  address?: string;
  group?: string;
  budget: WalletBudget;
  frozen: boolean;
  closed: boolean;
  unconfirmed_operators?: number[];
  address_may_have_changed: boolean;
  fee_cap_exhausted: boolean;
}

export interface Change {
  id: string;
  kind: string;
  wallet?: string;
  summary: string;
  sent_by: string[];
  required: number;
  time: string;
  from_platform: boolean;
  obsolete: boolean;
  withdrawal_status?: string;
  removed_proposer?: string;
  cause?: string;
  not_before?: string;
  /** Set by the page while not_before is in the future. */
  isDelayed?: boolean;
  /** Set on a pending change that the session's passkey cannot sign. */
  needs_key_file?: boolean;
}

export interface Freeze { sent_by: string[]; time: string; from_platform: boolean }

export interface DiscardDetails { diff: string; edits: string[]; freeze?: Freeze }

export interface DiscardedChange {
  id: string;
  kind: string;
  wallet?: string;
  reason: string;
  version?: number;
  time: string;
  proposer?: string;
  /** Added by the page. */
  details?: DiscardDetails;
}

export interface Balance { address: string; balance: string | null; balance_error?: string }

export interface PaymentSum { count: number; amount: string }

export interface Totals { key?: string; day?: string; purchases: PaymentSum; internal_transfers: PaymentSum; withdrawals: PaymentSum; failed: PaymentSum }

export interface Spending { items: Totals[]; other_count: number; other_amount: string }

export interface SentWithdrawal { status: string; transaction_id?: string; settlement?: string; failure?: string }

export interface VoteResult { missing_votes: number; not_before?: string }

/** The person of each key in the business's policies up to version. */
export interface FormerPeople { version: number; people?: Record<string, string> }

export interface Passkey { device?: string; origin: string; credential_id: string; public_key: string }

export interface Person { roles?: Role[]; key?: string; passkeys?: Passkey[] }

export type ApprovalTier = { above: string; required: number; approvers?: string[] };

/** The policies list only the keys that the page reads by name. */
export type BusinessPolicy = {
  version: number;
  frozen: boolean;
  freeze_id?: string;
  withdrawal_delay_seconds?: number;
  withdrawal_payees?: string[];
  admins: string[];
  admin_quorum?: number;
  approvers?: string[];
  readers?: string[];
  people?: Record<string, Person>;
  groups?: Record<string, GroupLimits>;
  payee_lists?: Record<string, string[]>;
  payee_names?: Record<string, string>;
};

export type GroupLimits = { daily_cap?: string; monthly_cap?: string };

export type WalletPolicy = {
  internal_transfers?: { wallet_prefix?: string };
  group?: string;
  version: number;
  frozen: boolean;
  freeze_id?: string;
  agents: string[];
  agent_expiry?: Record<string, string>;
  agent_limits?: Record<string, unknown>;
  payees: string[];
  payee_lists?: string[];
  approvals?: ApprovalTier[];
  unlisted_payees?: { per_payment_limit: string; daily_cap: string };
};

export interface PolicyResponse { business_policy?: BusinessPolicy; wallet_policy?: WalletPolicy; address?: string; closed: boolean }

/** A change that the routes path/review and path/sign build from parameters and body. */
export interface Draft { path: string; parameters: Record<string, string>; body: unknown }

export interface DraftReview {
  draft_id: string;
  change_id: string;
  summary: string;
  diff: string;
  has_withdrawals: boolean;
  lifted_freezes?: Freeze[];
  warnings?: string[];
  competitors?: { summary: string; diff: string }[];
}

export interface NodeStatus {
  node: string;
  ready: boolean;
  draining: boolean;
  version: string;
  clock_offset_ms?: number;
  shares: number;
  peers: { node: string; responsive: boolean }[];
  replicas: { shard: number; state: string; leader?: string; unready?: boolean }[];
  banned_operators: number[];
  alarms: { kind: string; message: string }[];
}

export interface NodeHealth { operator: number; number: number; url: string; status?: NodeStatus; error?: string }

export interface Health {
  threshold: number;
  state: "healthy" | "degraded" | "unavailable";
  problems: string[];
  nodes: NodeHealth[];
  /** The shard of the session's business. */
  shard: number;
  shard_count: number;
  unavailable_shards?: number[];
}

/** Routes maps each path that takes GET to its body. */
export interface Routes {
  session: Session;
  budget: BusinessBudget;
  wallets: Page<Wallet>;
  payments: Page<Payment>;
  changes: Page<Change>;
  "discarded-changes": Page<DiscardedChange>;
  "former-people": FormerPeople;
  policy: PolicyResponse;
  health: Health;
  balances: Page<Balance>;
  spending: Spending;
  "current-freezes": Freeze[];
  "waiting-changes": Page<Change>;
  [details: `discarded-changes/${string}/details`]: DiscardDetails;
  [diff: `changes/${string}/diff`]: { diff: string };
}

export interface ViewContext {
  session: Session;
  /** The filters in the URL's fragment. */
  parameters: Record<string, string>;
}
