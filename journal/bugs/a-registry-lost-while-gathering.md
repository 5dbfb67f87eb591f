# A registry that was lost while a job gathered could not be recovered, or left it waiting

**Found by** the independent test of the operator's tools. Before the first job's first generation, `recover` said that a good folder held no job. In a later job it worked, but the offices that were ready were forgotten, and the job never began.

**Cause.** The folder's record tied with the empty registry's, which won. Profiles were stored once, and only in the registry. With no server's speed left, resolving the job would have divided by zero.

**Fix.** A record that names its model wins the tie. A gathering server stores again any profile of its own that the registry lacks, and resolves nothing while it cannot use the registry.

**Tests.** `test_a_registry_that_is_lost_before_the_first_generation_is_recovered` and `test_a_gathering_outlasts_the_loss_of_its_profiles`.

**Cost.** One more read in each look of a gathering.
