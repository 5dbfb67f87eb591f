# `status` called a ready office absent all through the gathering

**Found by** the test of four servers with one sick, in one seed of 25. etcd's history of the key showed the cause.

**Cause.** The office enrolled at one server and came to another. Each writes once a second, and the enrolment, which clears the last event, was written second.

**Fix.** An enrolment leaves an arrival with the same invite alone. It costs nothing.

**Test.** `test_late_word_of_an_enrolment_does_not_hide_that_the_office_has_come`.
