"""The split model and its updates: tensors only."""
