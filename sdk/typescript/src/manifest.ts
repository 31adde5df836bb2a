import { sha256 } from "@noble/hashes/sha2";
import { base64, hex } from "@scure/base";

import { parseAddress, parseBaseAddress } from "./address.js";
import type { TokenDomain } from "./authorization.js";
import { formatValue } from "./errors.js";
import { OPERATORS, THRESHOLD } from "./lineage.js";
import type { ManifestChain } from "./manifestchain.js";
import type { AddressProof, WalletDetails } from "./types.js";
import { verifyZip215 } from "./zip215.js";

export type SolanaNetwork = "mainnet" | "devnet";

/** The newest manifest of a pinned cluster. It is the root of all that the SDK verifies. */
export class Manifest {
  readonly baseToken: TokenDomain;
  readonly solanaNetwork: SolanaNetwork;
  readonly clusterId: string;

  constructor(readonly chain: ManifestChain) {
    const { cluster_id, base, solana_network } = chain.newest;
    this.clusterId = cluster_id;
    this.solanaNetwork = solana_network ?? "mainnet";
    this.baseToken = {
      name: base.token_name,
      version: base.token_version,
      chainId: base.chain_id,
      verifyingContract: parseBaseAddress(base.token),
    };
  }

  locateShard(business: string): number {
    return Number(Buffer.from(sha256(business)).readBigUInt64BE() % BigInt(this.chain.newest.shard_count));
  }

  /**
   * Throws unless three operators signed each wallet's address, so that no two of them can have a
   * business fund an address of their own. Sets each wallet's `unconfirmed_operators` from the valid
   * signatures, so that a node cannot hide a missing confirmation.
   */
  confirmAddresses(business: string, wallets: WalletDetails[]): void {
    const unconfirmedByRoot = new Map<string, number[]>(); // Wallets that were created together share a root.
    for (const wallet of wallets) {
      const subject = `address ${formatValue(wallet.address)} of wallet ${formatValue(wallet.id)}`;
      if (parseAddress(wallet.address).chain !== wallet.chain) {
        throw new Error(`${subject} is not on chain ${formatValue(wallet.chain)}`);
      }
      this.chain.checkNewestEpoch(wallet.address_proof.epoch);
      const root = computeRoot(business, wallet);
      const unconfirmed =
        unconfirmedByRoot.get(hex.encode(root)) ?? this.#listUnconfirmedOperators(root, wallet.address_proof);
      const operatorCount = OPERATORS.length - unconfirmed.length;
      if (operatorCount < THRESHOLD) {
        throw new Error(`${subject} has valid signatures of ${operatorCount} operators, expected ${THRESHOLD}`);
      }
      unconfirmedByRoot.set(hex.encode(root), unconfirmed);
      if (unconfirmed.length > 0) {
        wallet.unconfirmed_operators = [...unconfirmed];
      } else {
        delete wallet.unconfirmed_operators;
      }
    }
  }

  #listUnconfirmedOperators(root: Uint8Array, proof: AddressProof): number[] {
    const statement = Buffer.concat([Buffer.from("cuvane-wallets-v1\n"), hex.decode(this.clusterId), root]);
    return this.#listMissingSigners(statement, proof.signatures);
  }

  /** Returns the number of distinct operators that have a valid signature on `statement`. */
  countSigners(statement: Uint8Array, signatures: AddressProof["signatures"]): number {
    return OPERATORS.length - this.#listMissingSigners(statement, signatures).length;
  }

  #listMissingSigners(statement: Uint8Array, signatures: AddressProof["signatures"]): number[] {
    const { epoch, hash, operators } = this.chain.newest;
    // Without the prefix, the signature of a carried key would count in two epochs.
    const prefix = epoch === 0 ? [] : [Buffer.from("cuvane-epoch-v1\n"), hex.decode(hash)];
    const message = Buffer.concat([...prefix, statement]);
    const candidates = signatures.slice(0, OPERATORS.length);
    return operators.flatMap(({ operator, identity_key }) => {
      const isValid = candidates.some(
        (signed) =>
          signed.operator === operator &&
          verifyZip215(hex.decode(identity_key), message, base64.decode(signed.signature)),
      );
      return isValid ? [] : [operator];
    });
  }
}

function computeRoot(business: string, wallet: WalletDetails): Uint8Array {
  const leaf = sha256(`\x00${business}\n${wallet.id}\n${wallet.chain}\n${wallet.address}`);
  return computeMerkleRoot(leaf, wallet.address_proof.path);
}

/** Returns the root that the sibling hashes in `path` lead to from `leaf`. */
export function computeMerkleRoot(leaf: Uint8Array, path: string[]): Uint8Array {
  let hash = leaf;
  for (const sibling of path) {
    const pair = [hash, hex.decode(sibling)].sort((a, b) => Buffer.compare(a, b));
    hash = sha256(Buffer.concat([Uint8Array.of(1), ...pair]));
  }
  return hash;
}
