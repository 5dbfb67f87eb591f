"""TRL's `SFTTrainer` on all the offices' chats in one place. It needs its own environment:

python -m venv ~/trl
~/trl/bin/pip install -r benchmarks/sft/requirements.txt
export TRL_PYTHON=~/trl/bin/python
"""
