// Checks of the terms that change what a payment must be, in either protocol.

import { formatValue } from "./errors.js";

/** Throws for `splits`, which need a transfer to each of several payees. */
export function checkSinglePayee(splits: unknown): void {
  if (!(splits === undefined || splits === null || (Array.isArray(splits) && splits.length === 0))) {
    throw new TypeError("the seller asks for splits, and a payment has one payee");
  }
}

/** Throws unless each of the seller's `terms` that `expectedTerms` names is absent, null or as expected. */
export function checkOptionalTerms(
  prefix: string,
  terms: Record<string, unknown>,
  expectedTerms: Record<string, unknown>,
): void {
  for (const [name, expected] of Object.entries(expectedTerms)) {
    if ((terms[name] ?? expected) !== expected) {
      throw new TypeError(
        `the seller's ${prefix}.${name} is ${formatValue(terms[name])}, expected ${formatValue(expected)} for one transfer of USDC`,
      );
    }
  }
}
