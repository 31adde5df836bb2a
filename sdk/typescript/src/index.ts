export { formatAmount, parseAmount } from "./amount.js";
export { createAuthorizationBuilder, getSignedAuthorization, type Authorization } from "./authorization.js";
export type { TokenDomain } from "./builder.js";
export {
  connect,
  type Client,
  type BusinessOptions,
  type ReconciliationOptions,
  type AddressOptions,
  type CreationOptions,
  type EditOptions,
  type PaymentFilter,
} from "./client.js";
export type { CallOptions, Config, WaitOptions } from "./connection.js";
export {
  AlreadySignedError,
  FailedError,
  InvalidTransactionError,
  NoPayableOfferError,
  OutcomeUnknownError,
  PendingApprovalError,
  PendingChangeError,
  ProblemError,
  QuotaError,
  RefusedError,
  RelayError,
  SignerError,
  TimeoutError,
  UnconfirmedWalletError,
  UnusablePaymentError,
  type RelayErrorCode,
} from "./errors.js";
export { generateKey, getPublicKey, loadKey, parseKey, saveKey, type Signer } from "./key.js";
export type { List, PageOptions } from "./list.js";
export { ManifestConflictError } from "./manifestchain.js";
export { PayeeIsNoOwnerError } from "./payeeerror.js";
export type { UsageFilter } from "./platform.js";
export type { Purchase, Transfer } from "./purchase.js";
export type { Attempt, TraceOptions } from "./trace.js";
export { Relay, type RelayOptions } from "./relay.js";
export { UnsettledError, type SettledPayment } from "./send.js";
export { verifySignature } from "./signature.js";
export type * from "./types.js";
export type { BuildRequest, TransactionBuilder, Wallet } from "./wallet.js";
export type { WithdrawalOptions } from "./wallet.js";
