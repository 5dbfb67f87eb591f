"""The rules that keep the promises: events in, effects out, and no torch, socket, clock or disk."""
