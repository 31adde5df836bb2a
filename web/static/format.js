const AMOUNT_DECIMALS = 6;
const COIN_DECIMALS = new Map([["SOL", 9], ["ETH", 18]]);
const timeFormat = new Intl.DateTimeFormat(undefined, {
  year: "numeric", month: "short", day: "numeric", hour: "numeric", minute: "2-digit", timeZoneName: "short",
});

/**
 * Returns micro-dollars. An amount can exceed 2^53, so it never becomes a number.
 * @param {string} amount
 * @returns {bigint}
 */
export function parseAmount(amount) {
  const [dollars = "", fraction = ""] = amount.split(".");
  return BigInt(dollars + fraction.padEnd(AMOUNT_DECIMALS, "0"));
}

/**
 * Returns exact dollars with two or six decimals. Three would read as a thousands group.
 * @param {string} amount
 * @returns {string}
 */
export function formatDollars(amount) {
  const [dollars = "", fraction = ""] = amount.split(".");
  return `$${BigInt(dollars).toLocaleString("en-US")}.${fraction.padEnd(AMOUNT_DECIMALS, "0").replace(/0000$/, "")}`;
}

/**
 * @param {bigint} microdollars
 * @returns {string} As formatDollars.
 */
export function formatMicrodollars(microdollars) {
  const digits = String(microdollars).padStart(AMOUNT_DECIMALS + 1, "0");
  return formatDollars(`${digits.slice(0, -AMOUNT_DECIMALS)}.${digits.slice(-AMOUNT_DECIMALS)}`);
}

/**
 * Returns the exact quantity of a withdrawal of SOL, ETH or a token other than USDC.
 * @param {{ asset: string, units: string }} withdrawal
 * @returns {string}
 */
export function formatQuantity({ asset, units }) {
  const decimals = COIN_DECIMALS.get(asset);
  const number = /** @type {`${number}`} */ (`${units}e-${decimals ?? 0}`);
  const quantity = new Intl.NumberFormat("en-US", { maximumFractionDigits: decimals }).format(number);
  return decimals === undefined ? `${quantity} units of ${abbreviateText(asset)}` : `${quantity} ${asset}`;
}

/**
 * @param {string} time
 * @returns {string}
 */
export function formatTime(time) {
  return timeFormat.format(new Date(time));
}

/**
 * @param {string} text
 * @returns {string}
 */
export function abbreviateText(text) {
  return `${text.slice(0, 6)}…${text.slice(-6)}`;
}

/**
 * Makes control characters and bidirectional overrides visible. Joiners stay, as scripts and emoji need them.
 * @param {string} text
 * @returns {string}
 */
export function escapeControls(text) {
  return text.replace(/(?!\p{Join_Control})[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (character) => `\\u{${character.codePointAt(0)?.toString(16)}}`);
}

/**
 * Turns a code such as "daily_cap_exceeded" into "Daily cap exceeded".
 * @param {string} code
 * @returns {string}
 */
export function formatCode(code) {
  return code.charAt(0).toUpperCase() + code.slice(1).replaceAll("_", " ");
}

/**
 * @param {string} address Base58, the form of Solana's addresses, has no digit 0.
 * @returns {string} The name of the address's chain.
 */
export function formatChain(address) {
  return address.startsWith("0x") ? "Base" : "Solana";
}
