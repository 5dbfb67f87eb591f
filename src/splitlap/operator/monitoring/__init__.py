"""A job's status for people and for tools: terminal, live page, Prometheus and TensorBoard."""
