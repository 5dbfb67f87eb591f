# The Windows installer's offices had no kernels

**Found by** the independent test of an office under Wine. The installed Python found 0 of its 43 builds, and told its user to ask for another wheel.

**Cause.** The installer leaves out all `*.h` files to save room. A build's name has a digest of the kernels' own headers.

**Fix.** It packs those headers. With them copied in by hand, the same installation found all 43.

**Test.** `test_an_installed_office_trains_from_its_page_through_an_upgrade` compares the kernels' folder before and after packing.
