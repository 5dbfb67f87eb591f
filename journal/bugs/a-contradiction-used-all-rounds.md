# A contradiction used all rounds

**Found by** CI. `test_a_contradiction_is_named_and_holds_nobody_up` took one round and 43 s, or seven and more and over 270 s.

**Cause.** An office that taught alone pulled against the other's anchors, so the two stayed near a tie. There the loss wavers, and any fall counted as a gain. An office with nothing wrong added no loss, so the sum also halved whenever one of them won the tie. Each such gain gave both their rounds back.

**Fix.** The other office now [teaches in the same round](a-later-round-undid-the-first.md). An office's loss counts on both checkpoints if it has a wrong answer on either, and the first twentieth of a fall does not count against another's rise. If rounds gained nothing and undid any office's answers, the lowest is handed over, and the ending names that office too. It used to need more wrong answers in all, so an office could keep what it had taken from another.

**Tests.** `test_a_contradiction_that_only_wavers_has_gained_nothing` and `test_no_office_keeps_answers_that_it_only_took_from_another`. The system test has its limit of 300 s again, and had one or two rounds in each of 17 runs on two cores: 39 to 52 s as a rule, and 124 s at most.

**Cost.** A round that mends as many answers as it undoes is given up. A first form had that margin even where no loss rose, which could have stopped many offices' slow start.
