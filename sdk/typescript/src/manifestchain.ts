import { base64 } from "@scure/base";

import { parseCertificate, verifyCertificate } from "./certificate.js";
import { formatValue, getErrorMessage } from "./errors.js";
import { checkSuccessor, parseManifest, type EpochManifest } from "./lineage.js";
import type { ClusterDescription } from "./types.js";

/** Two nodes have valid chains of which neither extends the other. Set `manifestHash` to what the operators confirm. */
export class ManifestConflictError extends Error {
  override readonly name = "ManifestConflictError";
}

/** An answer names an epoch after the newest known one. */
export class UnknownEpochError extends Error {}

/** A cluster's first manifest with its verified successors. It is only ever extended. */
export class ManifestChain {
  #manifests: EpochManifest[];
  #newest: EpochManifest;

  /** Throws unless the chain starts with the manifest that `clusterId` names, and every certificate is valid. */
  constructor(clusterId: string, { manifest, successors = [] }: Pick<ClusterDescription, "manifest" | "successors">) {
    this.#newest = parseManifest(base64.decode(manifest));
    this.#manifests = [this.#newest];
    if (this.#newest.hash !== clusterId) {
      throw new Error(`the node's manifest has cluster ID ${this.#newest.hash}, expected ${clusterId}`);
    }
    if (this.#newest.epoch !== 0) {
      throw new Error(`the manifest is of epoch ${this.#newest.epoch}: expected the cluster's first manifest`);
    }
    for (const successor of successors) {
      try {
        const certificate = parseCertificate(base64.decode(successor));
        checkSuccessor(this.#manifests, this.#newest, certificate.manifest);
        verifyCertificate(this.#newest, certificate);
        this.#newest = certificate.manifest;
        this.#manifests.push(this.#newest);
      } catch (cause) {
        throw new Error(`successor of epoch ${this.#newest.epoch}: ${getErrorMessage(cause)}`, { cause });
      }
    }
  }

  get newest(): EpochManifest {
    return this.#newest;
  }

  /** Adopts `other` if it is an extension, and ignores a prefix. Any other chain is a conflict, however long. */
  merge(other: ManifestChain): void {
    for (const { epoch, hash } of this.#manifests) {
      const offered = other.#manifests[epoch]?.hash ?? hash;
      if (offered !== hash) {
        throw new ManifestConflictError(`manifest conflict: epoch ${epoch} has the manifests ${hash} and ${offered}`);
      }
    }
    if (other.#newest.epoch > this.#newest.epoch) {
      [this.#manifests, this.#newest] = [other.#manifests, other.#newest];
    }
  }

  /** Throws unless the manifest of some epoch has the hash `pinnedHash`. */
  checkPin(pinnedHash: string): void {
    if (!this.#manifests.some(({ hash }) => hash === pinnedHash)) {
      const actual = `manifest ${this.#newest.hash} of epoch ${this.#newest.epoch}`;
      throw new Error(`the node's chain lacks the pinned manifest ${pinnedHash}: it ends with ${actual}`);
    }
  }

  /** Throws unless `epoch` is the newest. A receipt or an address proof needs that, as earlier keys may have leaked. */
  checkNewestEpoch(epoch = 0): void {
    const newest = this.#newest.epoch;
    if (epoch > newest) {
      throw new UnknownEpochError(
        `unknown key epoch ${formatValue(epoch)}: the chain of manifests ends at epoch ${newest}`,
      );
    }
    if (epoch !== newest) {
      throw new Error(`stale key epoch: the signatures are of epoch ${formatValue(epoch)}, expected ${newest}`);
    }
  }
}
