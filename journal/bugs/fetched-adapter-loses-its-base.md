# A fetched adapter named a base model inside the office's state folder

**Found by** the independent test of offices. `leave` says to delete that folder, and the model then no longer loaded.

**Fix.** If the servers supplied the base, the adapter gets its own, in `base-model/` of the export, by hard links where it can. Naming the hub would not do: such an office cannot reach it.

**Test.** `test_an_adapter_with_its_own_base_outlives_the_folder_that_it_came_from`. **Cost.** A copy of the base, if the export is on another disk.
