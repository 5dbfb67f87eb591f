"""A form's repeated questions have no loss, as a chat's have none, but its answers have no stop."""


def test_no_micro_batch_of_filled_forms_is_declined(lab):
    (office := lab.data / "north").mkdir(parents=True)
    for number in range(20):
        (office / f"{number}.txt").write_text(
            f"Form {number} was taken down at the front desk on a wet day.\n"
            "What did the landlord say about the deposit?\n"
            f"That {number * 37} pounds of it had gone on the carpet in the hall.\n"
        )
    summary = lab.complete(lab.job("train.sequence_length=128", "local.servers=1"))
    assert summary.retired == 0 and not lab.events("server-*", "decline")
