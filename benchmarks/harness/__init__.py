"""What a job learns, in one process: the product's offices, worker and steps, with no links.

python -m benchmarks.harness DIR MODEL [KEY=VALUE ...] [--lag N] [--shift A,B[:PROGRESS] ...]

`DIR/offices` has a folder of files for each office. `DIR/test.json` has [office, question, answer]
rows, and `DIR/test/KIND.jsonl` text that no office has. Either may be missing. It prints one JSON
line: each office's exact answers in %, by stock `generate`, and the gain on each kind in nats.

The settings are the job's, such as `model.client_layers=4`. The rest are derived as usual.
There is no leader, so no text is kept back and nothing stands in for an absent office.
"""
