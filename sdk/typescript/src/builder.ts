// What a transaction's builder gets.

import type { Hex } from "./address.js";
import type { Chain, Intent } from "./types.js";

export type SolanaNetwork = "mainnet" | "devnet";

/** The EIP-712 domain of a token contract. */
export interface TokenDomain {
  name: string;
  version: string;
  chainId: number;
  verifyingContract: Hex;
}

/** The properties of a wallet that the SDK's own builders need. */
export interface WalletIdentity {
  readonly business: string;
  readonly id: string;
  readonly chain: Chain;
  readonly address: string;
  readonly baseToken: TokenDomain;
  readonly solanaNetwork: SolanaNetwork;
}

export type HoldRenewal = (signal: AbortSignal) => Promise<unknown>;

export interface TransferRequest {
  wallet: WalletIdentity;
  requestId: string;
  intent: Intent;
  /** Says that the fee and validity limits of the wallet's policy do not apply. */
  isWithdrawal?: boolean;
  /** Replaces the intent's USDC in a withdrawal of another asset. Without `token`, that is the native coin. */
  otherAsset?: { token?: string; units: bigint };
  /** The SDK's estimate of the cluster's time, in Unix milliseconds. */
  clusterTime?: number;
  /** The longest validity of an authorization that the cluster is expected to accept. */
  maxValiditySeconds?: number;
  /** Lets this build's bytes be signed for at most that long from now. */
  limitLifetime?: (milliseconds: number) => void;
  /**
   * Has `renewHold` called every few seconds until the cluster has answered the submission of these bytes, and
   * `keepFundsHeld` if they may still be signed when it ends.
   */
  setHoldRenewal?: (renewHold: HoldRenewal, keepFundsHeld?: () => void) => void;
}

/** A `TransactionBuilder` that calls no method of its wallet. */
export type TransferBuilder = (request: TransferRequest) => Uint8Array | Promise<Uint8Array>;
