# A mailbox was read as one message

**Found by** the independent test of the offices. With bare "From " separators, or each followed by ">From - Sat ...", later messages vanished, or their headers and attachments were taught.

**Cause.** A separator needed a sender, and a header on the next line.

**Fix.** The sender may be empty, and the next line may be that second separator.

**Tests.** `test_a_mailboxs_separator_may_be_bare_or_doubled`.

**Regression, left open,** found by the independent retest of the readers. An unescaped "From " alone in a body, before "To: ...", parts its message. It has the shape of a bare separator, and missing one of those loses whole messages. `test_an_unescaped_from_in_a_body_parts_no_message` is expected to fail.
