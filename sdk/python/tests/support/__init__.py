"""Real clusters, and the mock servers around them."""
