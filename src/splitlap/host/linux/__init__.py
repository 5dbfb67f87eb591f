"""Linux, which is also the contract that any other system keeps."""
