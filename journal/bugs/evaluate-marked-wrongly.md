# `evaluate` marked right answers as wrong, and scored a bare base

**Found by** the independent check of reported problems with models. It gave 0% where the job gave 100%, scored the base model in place of an adapter with text-only keys, and crashed on experts saved with `output_router_logits`.

**Cause.** Answers were compared with their thought, and accents by code point. `peft` passes over tensors that fit no layer. The routers' training loss was computed while generating.

**Fix.** Answers are compared without their reasoning and in NFC, and prompts are asked in NFC. The check of instructions skips reasoning too. An adapter with a stray or missing tensor is refused by name. The routers' output is switched off.

**Test.** `tests/operator/test_evaluate_marking.py`.

**Cost.** An adapter is read twice.
