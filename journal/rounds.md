# Rounds of answers

## The problem

A job fixed each office's steps before it had measured anything. One pass over 128 loosely packed micro-batches left a third of a small table wrong
(`bugs/few-chats-have-too-few-steps.md`), and several rules guessed how to make up for that: answer weights, prominence, a weight for latecomers, going last, and no lag for a job with chats.
`chat_epochs` cured most cases, but the operator had to guess it, and every office paid.

A study in one process showed that teaching the chats again after the main pass, until each office passes a check, gave the worst office 96 to 100% in seven cases.
`verdict-by-office.md` has the check. This page has the rounds.

## The design, and what was set aside

| question | chosen | set aside, and why |
|---|---|---|
| How does a round begin? | As a generation. The leader that ends one writes the pupils into the history, and the next tells each its numbers in the Welcome. | A message within a generation. The data plan's clock, the pipeline's lag, the crew and each session's work would all have needed a reset, and a restart, a salvage and a resume each a rule. A round needs a drain and a checkpoint for its check anyway, and the regrouping adds 0.3 s on one machine. |
| What does a number mean? | Round *n* is the epoch 1,000,000 + *n*, with an epoch's indices. Each part of a snapshot has its chats in its first few. | Indices that count only chats. A lost snapshot's parts have no chats, so the later ones' numbers would change their meaning. |
| Is a round owed? | No. It ends without a pupil that has gone, and *complete* ignores it. | Carrying the rest over. An office that was called and never sent could then regroup the tier for ever. Now each call uses up one of its rounds. |
| What if the office's terms allow fewer? | It offers fewer, and sends no number beyond them. | Declining the job. Every office with a `max_epochs` would have declined every job. |
| A limit | The last tenth, by whoever is wrong then. The main pass has what they leave. | Rounds after the limit, which breaks the deadline. |
| The cut | The job's. | The shallowest. An office would have to load another model for each round. |

A faulty office that claims wrong answers gets at most `train.rounds` passes, while anchors hold the others, and they count again after each. It could have as many steps by claiming more text.

## What went wrong on the way

- **A merge's cover counted repeats.** 32 chats are too few to hide their words, so their sum waits. Three passes made it 96, and it was merged. A round now begins by counting the waiting sum as no cover.
- **Early rounds used up an office's calls.** An office now keeps most of them for the end.
- **A regrouping that waited for returning offices called nobody,** and the next generation asked for it again. It now waits before it decides.
