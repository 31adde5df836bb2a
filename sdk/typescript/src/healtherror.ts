/** A Solana RPC server says that it is behind, so the builder has made no transaction. */
export class UnhealthyServerError extends Error {}
