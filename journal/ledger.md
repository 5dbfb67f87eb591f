# The ledger: two sets, one session, one commit

## The problem

A micro-batch is applied on two machines at two times, and either can crash in between. One "done"
flag gives either a double application or a silent loss.

## What was built

Each office has two range sets: in the server block, and in the client block. *Saved* is their
intersection in a committed checkpoint. A half that is missing is done again alone: a **replay** gives
the office its gradient and leaves the server block as it is.

Three rules carry the rest.

1. **One session for each office in the whole tier.** Its server owns the live server set and hands it
   back to the leader when the session ends. A new session waits for that. So duplicates across
   servers, incarnations and twins need no rule of their own.
2. **A cut is a version's close.** A gradient joins a version and its tensor 4 is queued in one step,
   and the Cut is queued on the same connection. So what an office has applied at its Cut is in the
   server set of that checkpoint. The server checks this anyway.
3. **A returning office waits for the checkpoint that it was cut for.** Then its Welcome settles the
   contribution that it may have sent, by the ledger alone: no list of fates is kept.

## Options that lost, on paper

- **Send every version's micro-batches to the leader.** Simple, but it puts per-micro-batch work on one
  machine. Sets move only at a cut and at a release.
- **Drop the rule that the client set lies inside the server set.** *Once* and *saved* would still hold.
  With one connection the rule is free, and it keeps a rolled-back server version out of every client block.
- **Discard a late contribution.** The office that is late is the one on the worst link, which can
  least afford to redo an interval. It keeps the updates, with their age, for the next cut.

## A wrong guess

"The newest incarnation fences older ones" is wrong as it stands. A first Hello that sat in a paused
server can reach the leader after the live process has joined elsewhere, and would fence it for good.
An incarnation fences others only once it has answered its Welcome.

## Bounds that could starve

A contribution may be at most K merges old. With a small K and frequent checkpoints every contribution
could be too old, for ever. After one such rejection, and always at K = 1, the next checkpoint drains
first, so progress is certain.
