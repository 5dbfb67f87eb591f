# One server that hung over new settings stopped the whole tier

**Found by** the independent test of the core. One lane of one of four servers was paused, and `resume --set` followed. No generation began, and no log said why.

**Cause.** Only passes were watched for hangs. The others waited for a server that still sent heartbeats.

**Fix.** Taking up settings is watched like a pass, against the longest load so far. What passes have lately taken is now kept across a change of settings, unless the model's or the wire's keys change.

**Test.** `test_a_hang_over_new_settings_ends_its_server`.

**Cost.** The tier still waits for up to 20 times the first load, which for a large model is minutes.
