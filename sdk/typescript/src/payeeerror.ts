/** A Solana payee could not spend what it receives, so this call had nothing signed. */
export class PayeeIsNoOwnerError extends Error {
  override readonly name = "PayeeIsNoOwnerError";
}
