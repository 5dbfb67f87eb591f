"""One server's rules for its share of the clients."""
