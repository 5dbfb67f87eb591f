"""A cluster's status counts the chats that each office skipped as too long."""

import json

from test_deployment import launcher, site  # noqa: F401

from splitlap.cli.main import main


def test_status_counts_them_even_at_an_office_that_is_left_with_no_text(site, capsys):  # noqa: F811
    site.run("init job.toml --out cluster --set clients.gather_seconds=0")
    site.invite(["s0"], ["a", "b"])
    site.data["b"] = site.folder / "only-long"
    site.data["b"].mkdir()
    for name, sizes in {"a": (100, 200), "b": (400,)}.items():
        rows = ({"prompt": "?" * n, "completion": "No."} for n in sizes)
        (site.data[name] / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    site.start("s0")
    site.start("a", "b", more=["--keep-names"])

    def shown():
        main(["status", "cluster"])
        return " ".join(capsys.readouterr().out.split())

    site.status_once(lambda _: "2 offices skipped 3 chats" in shown())
    assert "train.sequence_length = 448 would hold all, if its model reads" in (text := shown())
    assert "It skipped 2 chats of up to 256 tokens" in text
    assert "It skipped 1 chat of up to 448 tokens" in text
