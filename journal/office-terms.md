# An office's own terms

## The problem

An office under `--stay` trained on a job with `adapter = "full"`, `sgd` and 50 epochs ten seconds after it was submitted. Merges under either setting show an office's
rare words to every other office ([the bug](bugs/merge-shows-words.md)). Only the operator could prevent that, and the words are the office's.

## What weakens the cover

The cover has three parts: only LoRA's B is merged, its rows are evened, and a merge holds enough text. By reading the code, `full` removes the first two and `sgd` the last two.
No other key touches them: the least text follows the rank and the sequence length, `merge_every` cannot go under it, and corrections act on the servers' block.
The rule is an allow-list, so that a later adapter or optimizer is declined until someone has looked at it. That also declines added optimizers, though today they leave the shared block alone.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| question | rejected | chosen |
|---|---|---|
| Who enforces | The servers, from a policy sent to them: the operator is the party to be limited | The office, where it connects and again when derived keys arrive |
| How the servers hear | A new message: older servers reject it | A trailing field of `Trouble`, with one of four words |
| Where they keep it | The sightings: they span jobs and are read every 30 s. A dismissal: `resume` clears those, and an office that had exited would be awaited for a week. | One key for each office among the job's |
| What "has begun" means | Any settings of a begun job: `resume --set train.epochs=50` would pass | The terms at its last welcome. A job of an earlier release has no record, so the terms first seen count. |
| What `accept` does | Override the policy: a routine consent would then admit a revealing job | It meets `require_consent` alone |
| A model's name | Trust it: a server can give any weights any name | The hub or the office's own folder must have the same fingerprint |

## Results

With real processes, one server and `gather_seconds` of 9e9, a job with two declining offices of three ends as incomplete and names them. An office that began a `full` job
under release 0.2.0 went on after the upgrade, while a new office beside it exited 2.

## Left open

- `recover` does not restore the declines. An office under `--stay` repeats its own within 15 s, and one that has exited is awaited until it is dismissed.
- A job that every office declined had no ending, [until it was told from one that awaits consents](bugs/first-consent-sized-the-job.md).
- An office that has lost its state folder has also lost the record that it began.
