"""One epoch of LoRA by a trainer of TRL's: train.py SFT|DPO|KTO MODEL ROWS.jsonl OUT SEED."""

import sys

import trl
from datasets import Dataset
from peft import LoraConfig

loss, model, rows, out, seed = sys.argv[1:]
trainer = getattr(trl, f"{loss}Trainer")(
    model,
    args=getattr(trl, f"{loss}Config")(
        out,
        num_train_epochs=1,
        learning_rate=5e-4,
        per_device_train_batch_size=8,
        seed=int(seed),
        use_cpu=True,
        bf16=loss != "SFT",  # TRL's default. The figures for SFT were measured without it
        gradient_checkpointing=False,
        model_init_kwargs={"dtype": "float32" if loss == "SFT" else "bfloat16"},
        save_strategy="no",
        report_to="none",
    ),
    train_dataset=Dataset.from_json(rows),
    peft_config=LoraConfig(task_type="CAUSAL_LM", r=16, lora_alpha=32, target_modules="all-linear"),
)
trainer.train()
trainer.save_model()
