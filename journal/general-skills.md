# Keeping an assistant's general skills

## The problem

A tuned SmolLM2-135M-Instruct fell from 10 to 6 of 12 general instructions, and its held-out loss showed nothing. Twelve are
too few to resolve a tenth, so `evaluate` has 168, with patterns that check the answers. The base model follows 127.
The pattern for JSON was loosened once, to allow more keys, before any tuned model had been scored.

Figures are from `benchmarks/studies/general_skills.py`: 128 micro-batches of 512 tokens, two to a version, and one seed.
The chats ask for the next sentence of a court opinion. Counts move by five to ten on noise alone.

| rule | followed | gain in nats |
|---|---|---|
| None | 58 | 0.498 |
| The adapter scaled to 0.7 at export; to 0.5 | 92; 115 | 0.486; 0.437 |
| A third of the rate | 110 | 0.469 |
| The base model's own answers mixed in, as labels | 104 | 0.486 |
| Written answers mixed in, as labels | 135 | 0.483 |
| **The base model's odds on the written answers,** at a weight of 0.25 | 129 | 0.492 |
| at a weight of 1 | 127 | 0.487 |
| on the model's own answers | 125 | 0.496 |
| with 15 of 30 layers at the offices | 125 | 0.488 |
| the same, where only the server block rehearses | 99 | 0.494 |
| **half as often,** under several system prompts, as built | 133 | 0.495 |
| Prose in place of chats: no rule; scaled to 0.7; the odds | 112; 126; 131 | 0.163; 0.146; 0.161 |
| 640 micro-batches: written labels; the odds | 136; 128 | 0.563; 0.574 |

## Why the odds

- Scaling and a lower rate trade gain for skill, and the right amount differs between prose and chats.
- Written labels score highest, but they teach the writer's manner: after the long run the model had lost 17 of its base's instructions and
  gained 26, against 9 and 10. They also cost 2% more of the gain. Mixed in at the offices, they would use links and enter the ledger.
- The odds need no label, so a server does it all. The gradient is m(h) − m(h₀), which the head already computes for the refresh.
- The model's own answers did no better, and a server would have to generate them.

The 96 chats were written by a language model, after the instructions. They share no prompt with them, but several kinds overlap.
None asks for JSON, a capital or an opposite, and JSON still went from 0 of 12 with no rule to 12.

## In the product

docs/evaluating.md has the default's figures. The weight was chosen on the study alone. The frequency was halved after these runs of
commit b5bbd35, whose summaries ran under 949591d:

| twice as often | followed, of the base's | gain, with; without | seconds, with; without; as built |
|---|---|---|---|
| 135M, opinions | 129 of 127 | 0.532; 0.536 | 684; 612; 691 |
| 360M, opinions | 133 of 134 | 0.458; 0.467 | 981; 858; 738 |
| 135M, summaries | 126 of 127 | 0.545; 0.545 | 659; 628; 598 |

Those runs shared a machine, with other neighbours for the last figure, so the seconds cannot resolve the cost. In one process a
chat took 0.15 to 0.25 of a micro-batch's time. The recipe and `plan` do not count that.
granite-4.0-350m, on 16,000 tokens of prose, followed 150 against its base's 149.

## Wrong guesses

- We expected a model's own answers to be the best labels. They were the worst.
- We hoped that servers need not load the offices' layers. At a deep cut, those layers lose the skills by themselves.
- We feared that skills would be kept only under the system prompt that was rehearsed. Under another, the base followed 119, the export 119, and
  124 with several prompts rehearsed. That is within the noise. They stay, since a long job has more time to learn the difference.
- We feared that 96 chats would wear out. Two and a third passes over them showed no sign, but a billion tokens would make hundreds.
