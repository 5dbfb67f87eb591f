# A full disk locked an office out after its renewal

**Found by** the independent test of the office's programs. **Cause:** `ssl` reads a key only from a file, which was made in the temporary folder.

**Fix.** Since 0.2.0 that file is in memory. A renewed certificate that cannot be saved is used all the same, and renewed again at the next start.

**Test.** `test_a_renewal_on_a_full_disk_does_not_lock_the_office_out`. The first case holds. No cost.
