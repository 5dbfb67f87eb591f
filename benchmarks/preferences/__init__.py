"""Made-up feedback on notes of real sentences, and TRL's trainers on it. See `benchmarks.sft`."""
