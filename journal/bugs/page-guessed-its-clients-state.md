# The page guessed its client's state, and stored a withdrawal before it stopped the sending (O1, S6)

**Found by** the independent test of offices, and a trial of the page in a browser. It said "Teaching the model" after its client had given up, blamed the operator for a diverged job, and hid a new job outside the hours. A second reread did nothing, a removed column was still sent, and on a full disk it could not pause.

**Cause.** It worked the state out from an exit code, stored progress and its own reading of hours and terms. A reread was a flag. Choices were written first.

**Fix.** Each wait in the client tells its state (`client/state.py`), and the page adds only new, paused and exited. A choice stops the client first, and holds in memory. If it cannot be stored, the stored ones are renamed, which needs no room, and the next start is paused. Each reread restarts the client, which confirms it. Nothing starts while a path that was left out is missing. The page also gives its own files their types, keeps large answers out of temporary files, and logs no address.

Its independent check found that an office which is not asked before each job still taught a renamed folder, and that a resting office asked only its own server. It is now asked while such a path is missing, and tries each server.

**Test.** `tests/page/test_page.py`, from `test_the_page_shows_the_state_that_its_client_tells_and_forgets_it_with_that` on.

**Cost.** An office that must consent calls once a minute outside its hours. Changing the columns rereads the whole folder.
