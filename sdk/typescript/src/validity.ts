/**
 * The `max_authorization_seconds` that the cluster last reported, or zero. No verdict depends on it: it only saves
 * each payment a rejection, and those have a quota.
 */
export class ValidityHint {
  /** Says that the policy has changed, so one payment should try whether `limitSeconds` still applies. */
  #needsProbe = false;

  constructor(
    private limitSeconds: number,
    private policyVersion: number,
  ) {}

  /** Returns the limit for the next payment's authorization. */
  selectLimit(): number {
    const limitSeconds = this.#needsProbe ? 0 : this.limitSeconds;
    this.#needsProbe = false;
    return limitSeconds;
  }

  /** Takes what {@link selectLimit} gave a call, the limit after that call's rejections, and its payment's policy version. */
  recordCall(selectedSeconds: number, limitSeconds: number, policyVersion = 0): void {
    if (policyVersion > this.policyVersion) {
      [this.policyVersion, this.#needsProbe] = [policyVersion, true];
    }
    if (limitSeconds !== selectedSeconds || selectedSeconds === 0) {
      [this.limitSeconds, this.#needsProbe] = [limitSeconds, false];
    }
  }
}
