"""Offices that take turns on the built-in model, which needs no download."""


def test_an_idle_office_is_anchored_while_the_others_train(lab):
    lab.write_notes(offices=3, notes=8)
    job = lab.job("local.servers=2", "train.batch=4", "clients.gather_seconds=1")
    assert lab.complete(job, entry="taking_turns:start_and_forget").succeeded
    assert any(each["anchors"] for each in lab.events("server-*", "recall"))
