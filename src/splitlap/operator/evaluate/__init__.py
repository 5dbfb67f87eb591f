"""`splitlap evaluate`: an export beside its base model."""
