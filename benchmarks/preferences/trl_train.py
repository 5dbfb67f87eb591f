"""One epoch of TRL's DPO or KTO on a JSONL file: trl_train.py dpo|kto MODEL ROWS OUT SEED RATE."""

import sys

from datasets import Dataset
from peft import LoraConfig
from trl import DPOConfig, DPOTrainer, KTOConfig, KTOTrainer

loss, model, rows, out, seed, rate = sys.argv[1:]
trainer_of, config_of = {"dpo": (DPOTrainer, DPOConfig), "kto": (KTOTrainer, KTOConfig)}[loss]
trainer = trainer_of(
    model,
    args=config_of(
        out,
        num_train_epochs=1,
        learning_rate=float(rate),
        per_device_train_batch_size=8,
        seed=int(seed),
        use_cpu=True,
        bf16=False,
        gradient_checkpointing=False,
        model_init_kwargs={"dtype": "float32"},
        save_strategy="no",
        report_to="none",
    ),
    train_dataset=Dataset.from_json(rows),
    peft_config=LoraConfig(task_type="CAUSAL_LM", r=16, lora_alpha=32, target_modules="all-linear"),
)
trainer.train()
trainer.save_model()
