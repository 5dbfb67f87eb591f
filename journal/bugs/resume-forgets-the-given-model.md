# After `init --model`, a gathering job's server settings could not be changed

**Found by** the independent test of the operator's tools. With a model that is not on the hub, `resume --set server.memory_mib=2048` exited 2 and asked for a folder, which `resume` does not take.

**Cause.** A regression. The new check of a gathering job's settings looked for the base model only where the job names it.

**Fix.** `init` and `submit` note the folder that `--model` gave, in `files/FINGERPRINT.path` in the cluster's folder. The check uses it if it still has that fingerprint.

**Test.** `test_settings_are_checked_with_the_folder_that_the_job_was_given`.

**Cost.** The folder must stay where it was for such a change. A new `model.revision` still needs the hub or its cache, since nothing else can say which model a commit is.
