import { formatValue } from "./errors.js";
import type { Amount } from "./types.js";

export const USDC_DECIMALS = 6;
const MAX_UNITS = 2n ** 64n - 1n;
const AMOUNT_PATTERN = /^([0-9]{1,64})(?:\.([0-9]{1,6}))?$/;

/** Converts dollars to micro-dollars. It refuses a number, which may already be rounded. */
export function parseAmount(amount: Amount): bigint {
  const match = typeof amount === "string" ? AMOUNT_PATTERN.exec(amount) : null;
  if (match === null) {
    throw new TypeError(
      `amount ${formatValue(amount)} must be a string of dollars with at most 6 decimals, such as "12.50"`,
    );
  }
  const [, whole = "", fraction = ""] = match;
  const units = BigInt(whole + fraction.padEnd(USDC_DECIMALS, "0"));
  if (units > MAX_UNITS) {
    throw new RangeError(`amount ${formatValue(amount)} exceeds the maximum ${formatAmount(MAX_UNITS)}`);
  }
  return units;
}

/** Converts micro-dollars to dollars with six decimals. */
export function formatAmount(units: bigint): Amount {
  if (typeof units !== "bigint" || units < 0n || units > MAX_UNITS) {
    throw new RangeError(`units ${formatValue(units)} must be a bigint from 0 to ${MAX_UNITS}`);
  }
  const digits = units.toString().padStart(USDC_DECIMALS + 1, "0");
  return `${digits.slice(0, -USDC_DECIMALS)}.${digits.slice(-USDC_DECIMALS)}`;
}
