"""The same split on hivemind's remote experts. It needs an environment of its own:

python -m venv ~/hivemind
~/hivemind/bin/pip install torch==2.13.0
~/hivemind/bin/pip install -r benchmarks/peer/requirements.txt
export HIVEMIND_PYTHON=~/hivemind/bin/python
"""
