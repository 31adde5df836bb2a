"""The transaction formats of Base and Solana."""
