"""One office: its way to the servers, and its training loop."""
