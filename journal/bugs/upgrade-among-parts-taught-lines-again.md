# An office that was upgraded between two parts taught lines again

**Found by** the independent test of upgrades. Each line of a prepared file that this release reads otherwise was added in its new form: 31 in one run, with 5 that were held out.

**Cause.** The rest of a reading takes every unknown line of an unchanged file.

**Fix.** It takes none from a file whose documents 0.3.0 had all prepared. The same case now holds.

**Test.** `test_what_the_third_release_prepared_is_not_added_again_as_it_is_read_today`.

**Cost.** None measured. Such lines still come twice from a file of many documents that was prepared in part, or once text has been withdrawn. Leaving those out could lose text.
