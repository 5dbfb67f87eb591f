# The journal

Each entry has a design decision's problem, the options that were tried, and their numbers at the time. [bugs/](bugs) has the entries on single bugs.

## The main job, and how it is measured

- [The main job's time to the release's quality](time-to-quality.md)
- [The guards of 0.5.0](guards-of-0.5.md)
- [The corner and the guards of 0.6.0](guards-of-0.6.md)
- [Where the time goes](where-the-time-goes.md)
- [The main job through its faults, and 400 offices' answers](the-job-at-its-limits.md)
- [The assistant's job at its real size](assistant-at-real-size.md)
- [The main job at its real size](real-size.md)
- [Measuring the main job](main-job.md)
- [The main job by the deployment route](deployed-job.md)
- [Full size: phi-1_5 at 512 tokens](full-size.md)
- [`corner` against the release](corner.md)
- [Timing the 1.3B job in slices](slices.md)
- [Where processors are the limit: `busy` and federated LoRA](busy.md)
- [The baseline, and the headline figure](baseline.md)
- [Timing the two modes fairly](comparison.md)
- [Forecasting a job](plan.md)
- [Naming what binds a job](bottlenecks.md)
- [What a user waits for besides training](waits.md)
- [Stopping and starting at the real size](stop-and-start.md)
- [Starting and breaking hundreds of nodes on one machine](local-runs.md)
- [Link shapers](shapers.md)
- [Trials from the guides alone](trials.md)
- [A short manual](short-manual.md)
- [Links and shapers: figures](link-figures.md)
- [Pseudonyms and readers: figures](pseudonym-figures.md)
- [Landing version 0.2.0](landing.md)
- [The figures of 0.1](first-release-figures.md)
- [The figures before the fixes](figures-before-the-fixes.md)
- [The figures of 0.3](figures-of-0.3.md)

## Versions, credit and placement

- [A server, or all offices, slow for a while](slow-for-a-while.md)
- [Where a quick tier's time goes](quick-tier.md)
- [The step's exchange on sixteen machines](exchange-in-turn.md)
- [What a quarter of the offices cost by leaving](anchors-over-the-tier.md)
- [Servers as quick as a GPU's](quick-servers.md)
- [The split](split.md)
- [Staleness: what to do with a late gradient](staleness.md)
- [No lane waits for a version](version-waits.md)
- [A seat is booked for each graph that is kept](kept-graphs.md)
- [The cost of refresh](refresh-cost.md)
- [Drafts: an office answers roughly, because the server will correct it](drafts.md)
- [The window: fixed, or adapted to the link](window.md)
- [How much work a server takes on, and whose](backlog.md)
- [Larger passes do not bring `fleet` to 85%](pass-size.md)
- [Lent passes](lent-passes.md)
- [Each office's share under deep cuts](shares.md)
- [Offices moved once a minute](needless-moves.md)
- [A trip that ages in a server's own queue](slow-queue.md)
- [A slow server, and a firewall that forgets](slow-server.md)
- [The server tier: who closes a version, and what a lost server costs](tier.md)
- [The tier's collective](tier-collective.md)
- [Gradients between servers, over mutual TLS](tier-transport.md)
- [The comparison with hivemind](peers.md)
- [Four hundred offices on sixteen servers](scale.md)
- [Thousands of offices](thousands-of-offices.md)
- [The ending of 9,000 offices did not fit in etcd](large-values.md)

## What is learnt

- [What release 0.5 learns, and two misses that stay](what-the-release-learns.md)
- [Answers under each pattern of absence](answers-by-pattern.md)
- [Vouching, and the census of an office's chats](vouching.md)
- [Long answers, large offices and late pupils](long-answers.md)
- [Lessons: what an office sends in a round](lessons.md)
- [A lagging step is deferred, not shortened](deferred-steps.md), and [then shortened again](shortened-steps.md)
- [Rank comes first](rank.md)
- [Why rounds took so long](cheaper-rounds.md)
- [Feedback: DPO and KTO across the split](feedback.md)
- [The recipe: SOAP, a decaying rate, and keys that are derived together](recipe.md)
- [The long job's recipe and its deep cuts on phi-1_5](recipe-on-phi.md)
- [A recipe that has been scored for a long job](long-jobs.md)
- [A rate that a user chose for Adam](own-rates.md)
- [How far padding may cut the rate](padding-and-the-rate.md)
- [The client's step size under delay](client-step-size.md)
- [Merges by versions](merges.md)
- [Why deep cuts left the lanes idle](merges-beside-steps.md)
- [The rule for the shared client block](shared-block-rule.md)
- [Who runs which layers, and when that is decided](cuts.md)
- [Making deep cuts learn](deep-cuts-learn.md)
- [The data plan](data-plan.md)
- [Offices that a deadline cuts short](deadline.md)
- [Late and absent offices](absent-offices.md)
- [The offices' layers in absences](offices-layers-in-absences.md), and [what each pattern costs](absence-patterns.md)
- [Balancing two shifts of offices](shifts.md)
- [The last office's return after a server's loss](return.md)
- [Keeping an assistant's general skills](general-skills.md)
- [Scoring answers, and not only loss](exact-answers.md)
- [Faulty offices: what to check, how often, and what to do about it](faulty-offices.md)
- [A user's own data, models, optimizers and corrections](parts.md)
- [The verdict, office by office](verdict-by-office.md)
- [Rounds of answers](rounds.md)
- [When rounds stop](when-rounds-stop.md)
- [How many steps many facts need](steps-of-a-round.md)
- [What a round's step waits for](quick-rounds.md)
- [Anchors after a frozen first layer](anchors.md)
- [Holding the answers of an office that has gone](answers-of-the-gone.md)
- [Prose with few anchors, or none](lost-anchors.md)
- [Why an assistant half-learnt its offices' facts](steps-of-few-tokens.md)
- [A merge's cover](merge-cover.md)

## Passes, models and memory

- [Idle cores under busy lanes](idle-cores.md)
- [The calm pass](calm-pass.md)
- [A real assistant's passes](an-assistants-passes.md)
- [The adapter's products in bytes](pair-in-bytes.md)
- [Making the step fit a larger adapter](larger-adapter.md)
- [A wide model's passes on processors](cpu-passes.md)
- [Using a server's cores: threads in one pass, or a pass on each core](lanes.md)
- [One crew for all of a server's passes](crew.md)
- [What several late offices in a row cost another's prose](laggards-in-a-row.md)
- [Nodes that stalled on shared cores](shared-cores.md)
- [One copy of the frozen weights, and passes that share the cores](shared-weights.md)
- [A whole layer in C is quicker, and we did not keep it](native-layers.md)
- [A trip near its floor, with the model's own layers](fused-layers.md)
- [Products in 8 bits](eight-bits.md)
- [Error that does not average out](massive-activations.md)
- [Why a server's memory grew](memory.md)
- [Checkpoints within a server's budget](checkpoints-in-memory.md)
- [An 8B model on a server of 24 GiB](large-models.md)
- [Images, soft-capped logits and experts](current-families.md)
- [A base model gives the logits of stock transformers, or is refused](stock-logits.md)
- [An office fetches only its own tensors](an-offices-own-tensors.md)
- [One command to check a GPU](gpu-check.md)

## The wire

- [Lossy links without BBR](lossy-links-without-bbr.md)
- [The codec: how many bits, and at what cost in time](codec.md)
- [Smaller uploads: predicted rows and a trellis code](predicted-rows.md)
- [Trips of a few lengths, and chats of several rows](trip-lengths.md)
- [The transport under packet loss](transport.md)
- [Timing an office's link](link-timing.md)
- [Sharing a link that slows, or that carries a download](sharing-a-link.md)
- [Offices stay connected through a regrouping](kept-connections.md)

## Faults and storage

- [The sum that waits is locked](locked-sums.md), and [then stepped with noise instead](thin-sums.md)
- [Records under faults](records-under-faults.md)
- [Deaths, pauses and slow servers at peak](failures-at-peak.md)
- [Regrouping from memory](regrouping-from-memory.md)
- [The checkpoint, the exchange, and what a death costs](saves-and-exchanges.md)
- [Whom a regrouping waits for](waiting-for-live-servers.md)
- [An exception in the rules](exceptions-in-the-rules.md)
- [The ledger: two sets, one session, one commit](ledger.md)
- [Failover in the pure core, and the stalls that it removed](failover.md)
- [A server's loss: roll everyone back, or carry on](server-loss.md)
- [A planned stop undid the whole tier's work](planned-stops.md)
- [What a scoring may hold up](joins-and-scoring.md), and then [phases that end](phases.md)
- [Each regrouping cost a job some of its learning](resuming.md)
- [One sick server held up the tier](sick-servers.md)
- [Every copy was in one place](sites.md)
- [The registry: paused nodes and lost answers](registry.md)
- [An outage of etcd undid work and stopped training](registry-outage.md)
- [Recovery: saved work outlives the registry](recovery.md)
- [One life cycle: pure rules, numbered orders, and a simulator](life-cycle.md)
- [Holds: how long everyone waits for one late gradient](holds.md)
- [The protocol simulator](simulator.md)
- [The audit, and tests that do not trust it](audit.md)
- [Letting the audit see the gradients](audit-sums.md)
- [Auditing a week](audit-long-jobs.md)
- [Independent checks under faults](fault-check.md)
- [What 0.2.0 promises beyond 0.1.0](promises-0.2.md)

## Scores and exports

- [Scoring beside the save, and what else a round waits for](scoring-beside-the-save.md)
- [The check for recital before release](recital.md)
- [Removing an office's text](removal.md)
- [One list of a job's teachers](one-list-of-teachers.md)
- [When a job counts as ruined](divergence.md)
- [A rise over the starting model: forgetting or damage?](forgetting-or-damage.md)
- [A table of scores](table-of-scores.md)
- [Counting right answers while a job runs](right-answers.md)
- [A test folder](test-folder.md)
- [What a gain on a sample shows](interval-of-a-gain.md)
- [A quicker `evaluate`](quick-evaluate.md)
- [An export that behaves as it was trained](export.md)

## An office's text

- [The detector reads only likely words to the end](sieve.md)
- [The snapshot](snapshot.md)
- [Reading an office's files](readers.md)
- [What only a picture of the page shows](rendered-pages.md)
- [One answer for each shape of input](one-answer-for-each-shape.md)
- [A cell is under its own heading, or under none](table-columns.md)
- [Chats and packing](chats-and-packing.md)
- [An answer is learnt whole, after its own prompt](answers-after-their-prompt.md)
- [Held-out text is drawn by families, and by what the office has taught](held-out-families.md)
- [Rereading a folder during a job](rereading.md)
- [A reread knows a line by its words and the lines above it](reread-by-lines-above.md)
- [A job of new text](new-text.md)
- [Excluding files](excluding-files.md)
- [An office trains on the parts of its text that are ready](training-on-parts.md)
- [Preparation time against 0.2.0](preparation-time.md)
- [Pseudonyms](pseudonyms.md)
- [The name detector runs in C, and gives the same tags](detector-kernels.md)
- [Telling a label from a client's name](labels-and-names.md)
- [Surrogates that still fit their text, and the errors that are left](surrogates-that-fit.md)
- [A table's layout hid identifiers](tables-hid-identifiers.md)
- [Ratings, sources and unread fields](ratings-and-sources.md)
- [Readers hand on cells](cells.md)
- [The probe learns short texts](probe-for-short-texts.md)
- [One rule for withdrawing text](one-rule-of-withdrawal.md)

## Running a cluster

- [A page for the office's manager](office-page.md)
- [One download for Windows](windows-installer.md)
- [Following the deployment page](deployment.md)
- [Credentials and the channel](credentials.md)
- [A key for etcd for each server](etcd-keys.md)
- [Revocation: a member that is out stays out](revocation.md)
- [Many jobs on one enrolment](many-jobs.md)
- [A job of some of the offices](pilot.md)
- [An office's own terms](office-terms.md)
- ["Is my box working?"](fleet-status.md)
- [An office's install](office-install.md)
- [Upgrades without a stop](rolling-upgrades.md)
- [Reading a slow etcd](slow-registry.md)
- [Offices on Windows](windows-offices.md)

## Mending 0.3.0

- [Keeping LoRA's A within K](a-within-k.md)
- [One function chooses the model](one-handover.md)
- [What a reading owes](what-a-reading-owes.md)
- [What the fixes cost in speed](cost-of-the-fixes.md)

## Reviews

- [Named states, and the most tangled functions](named-states.md)
- [The size of the source](source-size.md)
- [Reading the code and the manual afresh](design-review.md)
- [What earns its place](what-stays.md)
- [What the code assumes of its libraries](outside-assumptions.md)
- [Tests that were replaced or changed](replaced-tests.md)
- [A training path that can be followed](training-path.md)
