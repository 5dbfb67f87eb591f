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

**Open.** The outcomes were 100 chats with about 300 of the 95,000 learnt tokens, and were not learnt. Pseudonyms left their words alone. The likely cause is that every token weighs the same, but the unsplit control timed out.

## Honest forms were declined

Rereads began to keep a form's repeated questions in prose, with no loss. Servers took any run with no loss for a prompt, and declined the trip because its "answer" had no stop token.
Two separate trials saw a few such declines and blamed the model's surprise. A run on 40 Markdown files then ended as diverged, and showed the check. Stops are now required only in sequences that are marked as chats.
No unit test of either side could have seen it, so `test_system_forms.py` runs both. It was never released.
