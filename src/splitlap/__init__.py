"""Overlapped split fine-tuning of one language model by many private clients."""
