"""The life cycle of a job: every rule of stop, resume, hold, recovery and pruning.

- `state.py`: the commit record, with the operator's `orders.py` in it.
- `commands.py`: `apply(state, command)`, for the operator's commands and the leader's steps.
- `endings.py`: when a job waits for its checkpoint, and how it ends.
- `witness.py`: when a server must not follow the registry, or must restart.
- `sources.py`, `recovery.py`: `plan_recovery(evidence)`. `backups.py`: what a backup holds.
- `retention.py`: `may_delete(state, copy)`, and which copies must be kept.
- `choice.py`: which checkpoint an export takes. `fetching.py`: who may fetch the model.
"""
