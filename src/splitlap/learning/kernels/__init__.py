"""All the C, its loader and its callers. Every kernel has a slower twin in torch."""
