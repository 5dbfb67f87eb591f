# A job of some of the offices

A job took every invited office. Trying settings on three offices meant a second cluster, or `dismiss`,
under which the others still train if they come, and still fetch the model.

## The rule

A job's offices are the roster filtered by `clients.only`, in `selection.py`. The gathering, the leader's
roster and the life cycle's check for newcomers all take that set, so the pure core is unchanged. A change
of the list is a change of settings, which already ends the generation and every session.

| option | why not, by reading the code; none was built |
|---|---|
| Dismiss the others | They would still train, and the job would end as incomplete. |
| Store the matched names at `submit` | `init` comes before any invite, and a pilot is usually the first job. A later invite could not match. |
| Send offices the list | It names other offices, and an office of 0.2.0 rejects an unknown key. `Settings` has one trailing flag instead, and the server also refuses the `Hello`. |
| Fix the list for the job's life | A slip at `init` could not be mended, nor a pilot widened. |

Refusing `Fetch` is not enough. Servers gave any office any job's base model, and a merged export of a pilot
can be the next pilot's base. An office now gets only the base models of jobs that include it. Starting
adapters were never given to offices.

`run` draws links for all offices before it filters them, so an office has the same share and link in a
pilot as in the full job.

## Fetching each model

`--fetch-to` runs `splitlap fetch` as a process, between jobs. A fetch beside training would break the
office's `--cores` and `--max-mbps`, and asking the servers on a timer would cost three handshakes each time.
The price is that a model which is approved after the next job has begun waits for that job's end, and that the
first fetch, which downloads the whole base model, delays the office's joining.

## Progress while a job starts

An office repeats `Arrive` with a step, a percentage and the seconds left, so there is no new message.
The gap grows from 2 s to 30 s, since each is a write to the registry: 13 a second for 400 offices. The
pace is that of the last 120 samples, since text that `prepare` has searched goes by at once.

## etcd's certificates

`init` needs a running etcd, and etcd needs its certificates first. So `init --new-etcd` writes them and waits.
A member's certificate opens etcd too. If a server had another, `revoke` would report success while the same
machine could still rewrite the roster. So `invite` requires `--etcd-member`, with no default.
