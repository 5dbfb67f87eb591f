import pytest

from splitlap.learning import memory
from splitlap.server.lanes import count_lanes


@pytest.mark.parametrize(
    ("line", "folder", "files"),
    [
        ("0::/box/office", "box", ("memory.max", "memory.current", "inactive_file")),
        (
            "4:memory:/hidden/by/the/container",
            "memory",
            ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file"),
        ),
    ],
)
def test_free_memory_is_within_the_limit_of_any_group_above(
    tmp_path, monkeypatch, line, folder, files
):
    monkeypatch.setattr(memory, "GROUPS", tmp_path)
    monkeypatch.setattr(memory, "OWN_GROUPS", tmp_path / "own")
    (tmp_path / "own").write_text(f"2:cpu,cpuacct:/\n{line}\n")
    (tmp_path / folder / "office").mkdir(parents=True)
    (tmp_path / folder / "office" / files[0]).write_text("max\n")
    assert memory.free_bytes() > 9000
    (tmp_path / "model.safetensors").write_bytes(bytes(1000))
    assert count_lanes(tmp_path, 1, cores=8) == 8
    (tmp_path / folder / files[0]).write_text("9000\n")
    (tmp_path / folder / files[1]).write_text("5000\n")
    (tmp_path / folder / "memory.stat").write_text(f"anon 4700\n{files[2]} 300\n")
    assert memory.free_bytes() == 4300
    assert memory.free_bytes(own=8000) == 9000
    assert count_lanes(tmp_path, 1, cores=8) == 1
