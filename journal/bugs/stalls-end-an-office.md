# Five stalls ended an office that did good work between them

**Found by** the independent retest of credentials and links: sync mode, one server of three down, and five stalls of 14 s with over 150 good steps before each.

**Cause.** Only a commit forgave an office's offences, and nothing could be committed. [The shorter patience](one-office-holds-up-the-rest.md) had made each stall an offence.

**Fix.** The count begins again if more of the office's work has been merged since its last offence.

**Test.** `test_only_cuts_with_no_merged_work_between_them_end_an_office`. In the first case the office now goes on after six stalls.

**Cost.** An office that works and stalls in turn is never refused for good, as was already so while saving worked.
