// The API's messages name policy keys for a developer. These texts replace them for an approver.
/** @import { Reason } from "./types.js" */
import { formatDollars } from "./format.js";
import { formatKey } from "./names.js";

const CAP_NAMES = new Map([
  ["daily_cap_exceeded", "the wallet's daily cap"],
  ["business_cap_exceeded", "the business's daily cap"],
  ["business_monthly_cap_exceeded", "the business's monthly cap"],
  ["group_cap_exceeded", "the group's cap"],
  ["payee_cap_exceeded", "this payee's daily cap"],
  ["monthly_cap_exceeded", "the wallet's monthly cap"],
  ["rolling_cap_exceeded", "the wallet's 24-hour cap"],
  ["unlisted_cap_exceeded", "the daily cap for unlisted payees"],
  ["agent_daily_cap_exceeded", "this agent's daily cap"],
  ["agent_total_cap_exceeded", "this agent's total cap"],
]);

const REASON_TEXTS = new Map([
  ["payee_not_allowed", "The wallet's policy does not allow this payee."],
  ["rate_limit_exceeded", "The wallet had reached its limit of payments per minute."],
  ["fee_cap_exceeded", "The fee may exceed what was left of a fee cap."],
]);

/**
 * @param {Reason} reason
 * @returns {string} One sentence.
 */
export function describeReason({ code, message, limit, remaining }) {
  const capName = CAP_NAMES.get(code);
  if (capName && limit && remaining) return `${formatDollars(remaining)} was left of ${capName} of ${formatDollars(limit)}.`;
  if (code === "per_payment_limit_exceeded" && limit) return `The wallet's limit for one payment is ${formatDollars(limit)}.`;
  if (code === "unlisted_limit_exceeded" && limit) return `The limit for one payment to an unlisted payee is ${formatDollars(limit)}.`;
  const cancelingKey = code === "canceled" && /\b[0-9a-f]{64}\b/.exec(message)?.[0];
  if (cancelingKey) return `Canceled by ${formatKey(cancelingKey)}.`;
  const sentence = `${message.charAt(0).toUpperCase()}${message.slice(1)}.`;
  return REASON_TEXTS.get(code) ?? (code === "expired" ? sentence.replaceAll("_", " ") : sentence);
}
