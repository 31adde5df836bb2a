// Withholds the address of a wallet that must not be funded yet.

import { UnconfirmedWalletError } from "./errors.js";

/** Makes the `address` of `wallet` throw. Copies and JSON then omit it. */
export function withholdAddress(
  wallet: { id: string; address: string },
  unconfirmedOperators: readonly number[] = [],
): void {
  Object.defineProperty(wallet, "address", {
    enumerable: false,
    get: () => {
      throw new UnconfirmedWalletError(wallet.id, unconfirmedOperators);
    },
  });
}
