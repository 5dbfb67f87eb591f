# The main job through its faults, and 400 offices' answers

[Earlier tables](where-the-time-goes.md) have the method, and the job when it is calm.

## The questions that need separate machines

1. **Where does the time go now?** The fixes since release 0.5.0 changed regroupings, lagging steps, checkpoints' thin sums and rounds, and none has run at full size. `assistant-faults` on 8f9c5fa7 shows what to shorten, and whether a fix fails at that size.
2. **What do the changes for speed gain against the release?** Like machines differ twofold, so daea5802 and the changed code run in turn on the same ones, with servers capped at a gigabit.
3. **Do 400 offices get their answers, and at what cost?** `many-answers` shows the first on a real assistant. The same offices on the main job's shape and rank show what a round's step takes.

One machine holds two servers of this size, which show neither an exchange among sixteen, nor a regrouping's tail, nor a checkpoint's gathering. So each needs the job's own 16 servers of 8 cores, and 14 such machines for the memory of 400 offices.
