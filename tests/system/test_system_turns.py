"""Offices that take turns on the built-in model, which needs no download."""


def test_an_idle_office_is_anchored_while_the_others_train(lab):
    lab.write_notes(offices=3, notes=8)
    job = lab.job("local.servers=2", "train.batch=4", "clients.gather_seconds=1")
    assert lab.complete(job, entry="taking_turns:start_and_forget").succeeded
    assert any(each["anchors"] for each in lab.events("server-*", "recall"))


def test_the_offices_layers_learn_in_a_turn_on_text_like_the_idle_offices(lab):
    lab.write_notes(offices=3, notes=8)
    job = lab.job("local.servers=2", "train.batch=1", "clients.gather_seconds=1")
    lab.complete(job, entry="taking_turns:start")
    shares = {each["share"] for each in lab.events("server-*", "step") if each["weight"]}
    assert any(1 / 16 < share < 1 for share in shares)
