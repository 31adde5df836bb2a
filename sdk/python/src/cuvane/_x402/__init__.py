"""Purchases with the scheme `exact` of x402 versions 1 and 2."""
