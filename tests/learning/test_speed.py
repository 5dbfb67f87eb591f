from tiny_models import job_for, write_model

from splitlap.learning.speed import measure_speed


def test_a_model_with_few_tokens_can_be_timed(tmp_path):
    write_model(tmp_path, "llama", vocab_size=32)
    assert measure_speed(tmp_path, job_for(tmp_path)).layer_bytes > 0
