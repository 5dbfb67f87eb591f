# One list of a job's teachers

## The problem

`fetch` and `export` asked a checkpoint's ledger who had taught it. `resume`, `approve` and the greeting asked the ending's figures, the servers' supplies asked one key of the job, and `remove` asked a leader. [Six ways out](bugs/withdrawn-models-got-out.md) and [a false record](bugs/record-of-a-removal-was-false.md) came from the gaps between those.

## The choice

Each save adds its ledger's offices to `Commit.teachers`. `protocol/removal.py:teachers` joins that to the job's lineage. A ledger or a status that the caller has at hand may only add to it. A record of an earlier release has no list, and then anybody taught it, unless such a witness tells. The operator's commands fetch a ledger for that.

| option | why not, or why |
|---|---|
| Fill in every old record at `upgrade --finish` | It needs a checkpoint of every job, and a write beside a running leader. The first save fills a running job's, and an ended one has its figures. |
| After a restore, count every office as a teacher | One recovery would withdraw a clean pilot for good. The surviving model's teachers are known, so only the record needs the doubt. |
| Judge an export by its own ledger, as before | The manual withdraws jobs, and two answers were the bug. A checkpoint from before the office came now needs `--despite-removal`. |

None of these was built.

## A base that an earlier release did not trace

0.4.0 stored no teachers of a merged base, and 0.5.0 none of one on a hub. `upgrade --finish` reads each base's card, and stores the names as an order, `Orders.base_offices`. Orders were chosen since the operator can write them beside a leader, a recovery unites them, and servers refuse a registry that has lost one. A base that cannot be found any more counts as taught by anybody, unless it is the first job's.

The card is not among a model's downloads, though that was the first idea: those files also go to servers and offices, and the card names offices.

## Who trains again

The same list for a pilot would drop the offices that taught its withdrawn ancestors. All withdrawn jobs' lists, as before, took in offices of unrelated jobs. So it is the last job's offices, and those whose entry in the lineage has changed since the clean start.
