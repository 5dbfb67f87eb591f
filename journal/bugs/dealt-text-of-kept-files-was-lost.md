# A run withdrew the text of kept files for good

**Found by** the independent retest of dealt text. An excluded message took with it what kept replies quoted. An excluded copy took the text of a kept file whose share was down.

**Cause.** An office withdraws doubtful text and prepares it again. The run did only the first.

**Fix.** The run decides at once. It reads the kept mail, and takes a file on a share that is down to hold what it last held.

**Tests.** `test_what_kept_mail_quotes_stays_until_that_is_excluded_too` and `test_a_kept_file_on_a_share_that_is_down_keeps_its_text`.

**Cost.** One reading of the kept mail for each such withdrawal.

**Open.** Mail that is out of sight at that moment cannot be read, so what only it quotes is lost: `test_what_mail_on_a_share_quotes_is_dealt_again_once_that_is_back`. Keeping the message meanwhile would teach excluded text. Dealing text again was not tried.
