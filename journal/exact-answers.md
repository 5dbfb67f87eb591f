# Scoring answers, and not only loss

**Problem.** Every scenario scored a loss, and a model can reach a low loss without giving the answers that it was taught. `tasks` scores generated answers against TRL's `SFTTrainer`.
TRL got its command line's `lora_alpha` of 32, twice ours. `docs/benchmarks.md` has the figures, and [the floor under padding](padding-and-the-rate.md) came from it.

**A wrong guess.** We expected TRL to be the bar for the small set too. In its 35 steps it learnt 2% of the fees, and one of the three labels 3% of the time, so that set says more about our own rules than about the baseline.

**What failed.** One attempt was made to time 0.2.0 and the new code alternately, on distilgpt2 with four arms side by side. Its time limits cut 18 of 24 arms, and the scorer then counted a plain template's leading space against every answer.
The three pairs that ended took 154 and 160, 143 and 155, and 151 and 145 s, old and new. That shows nothing either way.

**Padding is the cost.** At 100 offices, 1,200 chats fill 986 micro-batches of 512 tokens, and the job took 772 s, against 391 s for the 316 at eight offices on fewer cores.

## By the deployment route

From a wheel, at defaults: SmolLM2-135M-Instruct, 16 offices with notes in 13 formats and chats, pseudonyms, two servers, three etcd members with TLS and the packet shaper, all on three cores. The two runs had different data.

| | 3398b38 | 228e2b4 |
|---|---|---|
| Saved, with a clean audit and nothing declined | 420 of 420 | 425 of 425 |
| Loss on unseen prose, in stock `transformers` | 2.846 to 2.729 | 2.890 to 2.748 |
| Right of 24: dates, citations, routing | 20, 23, 19 | 24, 22, 23 |
| Right of 24: outcomes, where the commonest label gets 14 and 15 | **8** | **15** |

The outcomes were 100 chats with about 300 of the 95,000 learnt tokens, and were not learnt. Pseudonyms left their words alone.

## Prose drowned short answers

**Cause.** A sum of n tokens' gradients is about √n long. A trip of such chats has about 8 tokens to learn and one of prose 512, so the chats' gradient is about an eighth as long.
SOAP divides by the gradients' spread, which the prose sets. With no prose, the same chats set it themselves and are learnt.

**Method.** 100 outcomes, 100 dates and 200 fees from `benchmarks/exact_tasks.py` at five offices, and 80,000 tokens of opinions at eight. Scores are the % right of 80 unseen chats of each task, and the loss on unseen prose.
The first two tables are from one process, with the product's layers, packing and optimizers at rank 16, and no codec or rehearsal. That script was not kept. Two figures in a cell are two seeds.
A trip's chats have n tokens to learn, and the job's mean trip has M, here about 245.

| pythia-14m, and a chat's weight | outcomes | dates | fees | prose |
|---|---|---|---|---|
| No prose, 1 | 99, 95 | 14, 10 | 44, 21 | |
| 1, as it was | 81, 86 | 2, 1 | 8, 11 | 3.927, 3.918 |
| √(512/n) | 95, 95 | 8, 10 | 14, 11 | 3.935, 3.925 |
| Its length with its question, over n | 96, 96 | 9, 10 | 14, 15 | 3.938, 3.928 |
| √(M/n) | 95, 94 | 8, 10 | 14, 14 | 3.933, 3.921 |
| **√(M/n), in the server block only** | 92, 94 | 6, 9 | 14, 15 | 3.933, 3.920 |
| Four times the prose, 1 | 72 | 2 | 16 | 3.855 |
| The same, √(512/n) | 85 | 10 | 12 | 3.860 |
| The same, (512/n) to the power 0.75 | 92 | 10 | 12 | 3.871 |

| SmolLM2-135M-Instruct | outcomes | dates | fees | prose |
|---|---|---|---|---|
| No prose, 1 | 100 | 98 | 100 | |
| 1, as it was | 84 | 95 | 25 | 2.950 |
| √(512/n) | 100 | 98 | 96 | 2.957 |

**Why that rule.**

- The root. Screening lets a trip's summed gradient grow with the root of its tokens, so a weighted trip can do no more harm than prose of M tokens. A higher power loses that bound, and cost the prose nearly three times as much. [A later factor](bugs/answers-drowned-in-a-step.md) widens the bound up to 4 times.
- M and not 512. A job of chats alone then has weights near 1, so its clipping, damping and rehearsal keep their meaning. It scored 99, 99; 10, 14; and 80, 32.
- The server block only. A weighted chat of 40 tokens would be a large part of a merge, and [short trips show their words](bugs/small-office-reaches-few-steps.md). So tensor 4 is divided by the weight again, which cost 0 to 3 points. Where a server runs shared layers, their gradient is divided by the trip's largest weight.
- Each chat has its own share of M, so one long answer does not take its neighbours' weight away. That was argued, and not measured.

Counting the weights into the step's tokens changed nothing (95, 8, 14 and 3.935), so the counts stay plain.

**Through `splitlap run`,** on SmolLM2-135M-Instruct with pseudonyms off and one server, scored by generation in stock `transformers`. TRL had the same text, pooled, at rank 16, 5e-4 and eight examples a step. One run each.

| | outcomes | dates | fees | prose |
|---|---|---|---|---|
| TRL | 63 | 88 | 0 | 2.989 |
| Defaults | 100 | 96 | 89 | 2.967 |
| `chat_epochs = 3` | 100 | 99 | 100 | 2.981 |

**Left.** The gain shrinks as the prose grows, since the chats reach a smaller share of the steps. [Much prose and deep cuts](bugs/answers-drowned-in-a-step.md) needed more weight.
With frozen servers the weights do nothing.

## Honest forms were declined

Rereads began to keep a form's repeated questions in prose, with no loss. Servers took any run with no loss for a prompt, and declined the trip because its "answer" had no stop token.
Two separate trials saw a few such declines and blamed the model's surprise. A run on 40 Markdown files then ended as diverged, and showed the check. Stops are now required only in sequences that are marked as chats.
No unit test of either side could have seen it, so `test_system_forms.py` runs both. It was never released.
