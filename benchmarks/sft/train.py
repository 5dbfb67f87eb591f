"""One epoch of LoRA on the answers of a JSONL file: train.py MODEL CHATS OUT SEED."""

import sys

from datasets import Dataset
from peft import LoraConfig
from trl import SFTConfig, SFTTrainer

model, chats, out, seed = sys.argv[1:]
trainer = SFTTrainer(
    model,
    SFTConfig(
        out,
        num_train_epochs=1,
        learning_rate=5e-4,
        per_device_train_batch_size=8,
        seed=int(seed),
        use_cpu=True,
        bf16=False,
        gradient_checkpointing=False,
        model_init_kwargs={"dtype": "float32"},
        save_strategy="no",
        report_to="none",
    ),
    train_dataset=Dataset.from_json(chats),
    peft_config=LoraConfig(task_type="CAUSAL_LM", r=16, lora_alpha=32, target_modules="all-linear"),
)
trainer.train()
trainer.save_model()
