"""Federated LoRA on Flower: every office trains the whole model. It needs its own environment:

python -m venv ~/flower
~/flower/bin/pip install -r benchmarks/federated/requirements.txt
export FLOWER_PYTHON=~/flower/bin/python
"""
