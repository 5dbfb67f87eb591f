# Naming what binds a job

## The problem

`status` and `plan` knew only how busy the servers were. At the real size the release's lanes were 55% busy, and waited for versions, but the only word for that was "servers", whose cure is to buy more.
`plan` also added every step's time to the servers' busy time, though passes run beside the step under a lag. For the main job it said "servers" at 40% busy in lockstep, and at 67% overlapped.

## The options

| option | result |
|---|---|
| Infer the cause at the leader, from the mode, the lag and the held bytes | Not built. A full budget is normal with graphs, and `plan` would need a second copy of the guesses. |
| Run `plan`'s model again with each limit lifted | Not built. It gives the best answer, but takes half a minute for each limit, and `status` cannot do it. |
| **Each server counts what its lanes wait for** | Chosen. The shard knows why it started no pass. `plan` runs the same shard, so both get one rule. |

A lane with no work waits for the offices. With work, it waits for the exchange if a step is under way, for room if graphs have filled the budget, and otherwise for the version.
The count covers about 30 s, since a large job's version takes ten.

## What went wrong

- **A lack of room mostly makes no lane wait.** The trip goes on with no graph and is run again, so the server looks full. Those forward passes are now counted, and named above a tenth of the lanes' time.
- **The tightest budgets were missed.** The shard knew a graph's size only once it had kept one. It now remembers the size of one that it refused. The model also knew that size in advance, as a real worker does not.

A test applies each name's cure in the model, and requires that the job gets at least 15% shorter.

## Limits

"Exchange between servers" covers the whole step, so it cannot tell a slow link from a slow optimizer.
A server with a crew counts as busy while any pass runs, so `status` may say "servers" where one lone pass uses the cores badly.
