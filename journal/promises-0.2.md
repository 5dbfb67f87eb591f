# What 0.2.0 promises beyond 0.1.0

Three independent tests listed these from the docs at commit 74d567d, before the fixes. They join the list for the release, and
are what later tests check. Where a fix has changed a promise, the docs and that bug's file have the newer one.

## The core

| promise | source page |
|---|---|
| Cut, rank, rate, window, batch, K, bits, schedule, optimizer and merge period are derived once, after the offices gather, and kept through stop, resume and extension. | README, job-file |
| A key that the user sets is never changed by derivation. | job-file |
| Names are replaced before anything leaves an office; about 1 in 100 is missed, English only. | README |
| Servers and offices enrol once for any number of jobs. | README |
| Speed: 3.1x sooner than 0.1 on phi-1_5; 2.0x at 400 offices; 5-9x sooner than lockstep with 99.6% of its gain. | README |
| 100 offices, one late and one faulty, keep 96% of pooled gain; deep cuts keep 62-76% on barely pretrained models. | README |
| The promises need only one good copy of the newest checkpoint, not the registry. | promises |
| An office's own steps are provisional, undone when a merge covers them or the session ends. | promises, architecture |
| A trip that ages in a server's hands has its forward pass again; it is dropped as stale only if K versions passed at its office. | promises |
| Contributions and held-out tensors need credit. | promises |
| Every link, also between servers, is mutual TLS. | promises, architecture |
| Complete: each micro-batch is in both blocks once, or withdrawn, or retired with a logged reason; only the last few client halves may wait. | promises |
| A crashed office resumes at the first step that no server had taken; it needs only its text and key on disk. | promises, architecture |
| A paused office holds up others only in sync mode, once. | promises |
| A poor link is not cut off while bytes flow; no save waits for its contribution, and a cut is delayed 30 s at most. | promises, architecture |
| An office with other data or a pre-reread snapshot exits with the reason; with `--reread` nothing is learnt twice. | promises |
| Malformed messages or idle credit bar an office for growing seconds; it exits after five in a row. | promises |
| A slow server sits out at 5x slower, and returns within 3x by its own timings. | promises |
| A joining server fetches the checkpoint while others train; on a slow link it sits out, retries in 30 s, and `status` says so. | promises |
| With a slow or full disk another server stores the copy; under three, training goes on and `status` says so. | promises |
| With a lost or outdated registry servers wait, and `recover` rebuilds it. | promises |
| The job ends as diverged if the median office ends 0.15 nats above its best (or rises 0.5). | promises |
| `client_layers = "auto"` picks the quickest cut within `clients.memory_mib`; each office may get its own. | architecture, job-file |
| A server runs the shared layers that an office lacks, and that gradient joins the same merge. | architecture, models |
| A version waits 0.75-6 s for a trip that it would make too old. | architecture |
| Replicas are identical by construction; blocks of 65,536+ weights cross in bf16 unless the codec is fp32. | architecture |
| Contributions are 4 bits, only LoRA's B, with rows evened to hide words. | architecture |
| A merge is put off while it would make work too old, or covers under four offices while others could join. | architecture |
| The shared block steps only on at least 4 micro-batches and 64 tokens a unit of rank; fewer wait in the checkpoint (not with sgd or full). | architecture, job-file |
| An office gets every merge that it lacks before its next credit. | architecture |
| A reread never changes what a number means, and is told again after a rollback. | architecture |
| After a rollback only a restarted node downloads the checkpoint. | architecture |
| After `submit` no leader of the last job can commit; each job has its own keys, folders and connections. | architecture |
| Offices keep a reserve (half of what an awaited office has left) so that a late one does not take over the model. | absent-offices |
| The rate is cut to the share of known text whose offices are here with work left. | absent-offices |
| Offices with an expired invite or certificate are not awaited. | absent-offices |
| Grace counts time away since the last saved step; server restarts do not renew it, and downtime or a stop does not count. | absent-offices |
| Under a limit the reserve is spent before it; `max_seconds` counts only while some office is connected. | absent-offices |
| `status` names awaited offices, the wait left and the reserve; `dismiss` ends the wait, and they still train if they come. | absent-offices |
| A job that ends without an office's text names it. | absent-offices |
| Under a limit, a cut-short office with other text counts up to 8x; like text and time away earn no weight; the 16-channel sketches stay in memory. | absent-offices |
| Servers catch wrong gradients, wrong labels, overflow, repeated or absurd contributions and wrong known answers, and name the office, with nothing to set. | faulty-offices |
| A passing contribution is cut to 4x the usual length, logged as `shorten`, and counts against nobody. | faulty-offices |
| Nothing of a declined trip is applied; it is sent again; three declines retire it, logged, printed and counted. | faulty-offices |
| An office is paused after 8 net declines, 3 bad contributions in a row, a wrong known answer, or over a twentieth retired. | faulty-offices |
| A paused office retries from 10 s to 15 min, is cleared by new saved work, and is awaited a minute; `resume` takes it up later. | faulty-offices |
| Only if most offices are paused does the job end as diverged. | faulty-offices |
| A false held-out score cannot end the job. | faulty-offices |
| `revision`, `cuts`, `lora_targets`, `start_from`, `start_digest` and `start_rank` cannot change once a job has begun. | job-file |
| `start_from` goes on from any LoRA adapter, at another cut or a larger rank. | job-file |
| `rehearsal` (0.25 for assistants) mixes in public chats; 0 turns it off. | job-file, architecture |
| Sequences default to 512; a job begun at 128 stays at 128. | job-file |
| Warm-up is 3 steps (SOAP) or 10 (Adam); `"linear"` falls to a fiftieth over the last four fifths; `weight_decay` is as in AdamW on both blocks. | job-file |
| `clients.fetch = "approved"` holds the model until `approve`. | job-file |
| Held-out scoring is at 8 bits unless the codec is fp32. | job-file |
| Granite, OPT, Gemma 3 text, SmolLM3, OLMo, Cohere and the other listed families split exactly, scaled logits included. | models |
| Mixtures of experts, soft caps, image models, quantised weights, OPT-350M, Falcon and BLOOM are refused with the reason. | models |
| The reported loss is the export's within about 0.1%. | models |
| Tensor 1's codec noise biases a gradient by under 10% at default bits. | models |
| A damaged kernel in the cache is built again. | models |
| Offices train on stock `AutoTokenizer` ids; the export has that tokenizer, the template used and the stop tokens. | models |
| The four template cases (own, none, untrained end of turn, plain-text end) are handled as tabled; unfit tokenizers and templates are refused. | models |
| An export has a model card and `training.json`; a fetched card names no other office; a user's README is not overwritten. | models |
| `summary.json` adds `chosen`, `offices`, `retired`, `paused` and `max_merge_age`. | local-runs |
| Fault plans add `absent` and seven kinds of nonsense. | local-runs |
| In `compare`, sync chooses the cut, rank and merge period for both modes; the report lists both settings, and warns if optimizer or schedule differ. | compare |
| `--seeds` and `--sweep` give medians and ranges (none if a seed misses the quality), and rerun only what is new. | compare |
| `audit` also catches a checkpoint that is not the sum of its merges, a change added to the wrong block, and bad withdrawals. | audit |
| `ledger` hands in an office's steps with no text, file names, reasons or times; `audit` names offices that it could not check. | audit |
| Packages add optimizers and corrections by entry point; a job file never carries code. | extending |
| An added optimizer's state is checkpointed; one that cannot step or reload alike is refused before the job. | extending |
| Whatever the correction, K, the ledger and the audit hold. | extending |
| `splitlap.study` exists; `export` reads a server's folder or a backup; `job` may be `None`. | python-api |
| `run`, `compare` and `study` take data and a model in memory, leave that model unchanged, and resume with the same ones. | python-api |
| `plan` gives the chosen settings, calendar time with `--hours`, pseudonym time, and what shorter deadlines cover. | plan |
| `plan` erred by -8 to +16% in lockstep and up to -39% overlapped, with traffic 13-19% low. | plan |

## Offices

| promise | source |
|---|---|
| `prepare` needs no invite, can be interrupted, pins no text; later commands search only new text | office |
| `preview` prints every sequence as it would be learnt and all that was replaced, with no server; `--json` too | office, pseudonyms |
| The same `client` command joins the next job; `--stay` joins each with the folder as it then is and the same options | office |
| `--hours` takes days; a night belongs to its first day; outside them the box only calls once to say when it returns | office |
| `--proxy` covers downloads; base model and detector come from the servers if the hub fails | office |
| `--column` (repeatable) applies to every table that has that column | office, data |
| `fetch --job N` gives an earlier job's model | office |
| An office of another release names the one needed and waits; the timer upgrades within 30 min and refuses older ones | office |
| `ledger` holds no text and no file names | office |
| Each job has its own snapshot, which may be deleted once that job is over | office |
| A paused office retries by itself; a passage that keeps failing is left out and the rest learnt | office |
| TRL, axolotl, LLaMA-Factory layouts, Q/A columns, system prompts, history, reasoning and tools are read as listed | data |
| `rejected`, tool replies, and answers with weight 0 / train false / loss false are never learnt | data |
| A table with no known names is read if exactly one column is prose; otherwise its columns are listed | data |
| A row that cannot be learnt as meant (no question, bad label, unknown role, control token...) is skipped and named | data |
| Each sequence opens with the start token; a chat stays whole, or is cut before a question keeping system prompt and tools; too long is skipped with a length that would do | data |
| A lost snapshot is made again identically from the same text, list and release, on any number of cores, whatever the names and order | data, pseudonyms |
| The held-out choice depends only on the original text; copies are dropped | data |
| `check` and `client` (hourly) name files deleted, changed or added since the snapshot | data |
| `--reread` erases paragraphs and chats that are in no file, held-out ones too | data |
| `--reread` adds each new paragraph, chat or answer once per epoch | data |
| Unchanged parts of changed files, and renamed files, keep their place and are not learnt twice | data |
| Withdrawn text that returns waits for the next job | data |
| 500 rereads a job; one with no change does not count; an empty folder is refused | data |
| After a lost or outdated snapshot, `--reread` adds only what is surely unlearnt; `--reread-all` adds everything | data |
| What is learnt is what a person sees on opening the file; same on any number of cores; no network | formats |
| DOC, DOCM, ODT, RTF, HTML, MSG, MBOX, MHT, XLSX, JSON, Parquet are read; clause numbers, equations, cited footnotes, form fields, attachments included | formats |
| Text and CSV may be UTF-8, UTF-16 or 1252; garbled files are refused; mail and HTML use their declared encoding | formats |
| Excel rates and sums are read as shown; TSV quotes are text unless all is quoted | formats |
| Concealed text (hidden, struck, covered, tiny, background-coloured, deleted) is never learnt, and its file is named; doubt leaves it out | formats |
| PDF: columns down, tables across, paragraphs joined, hyphens and ligatures mended, running heads dropped, scans named | formats |
| Mail: every body part, HTML preferred, each attachment a document; a thread is learnt once and no quoted-only sentence is lost | formats |
| Comments, charts, embedded objects, uncomputed formulas, tick boxes, XFA are skipped and named | formats |
| A file that crashes its parser or takes 3 GiB or 30 min costs only itself; the other limits in the table | formats |
| People, initials, private firms, addresses, phones, e-mail, web, birth dates after "born"/"DOB", reference numbers are replaced before tokenising, in held-out text and all parts of chats | pseudonyms |
| Names in `--names` are hidden, even ordinary words; no listed name was missed; about 1 in 100 others is | pseudonyms, office |
| Titles, courts, countries, other dates, sums, laws and cited cases stay | pseudonyms |
| Repeated documents and paragraphs of 40+ characters are dropped, never inside a chat | pseudonyms |
| Non-English text is left out and its file named | pseudonyms |
| A surrogate is constant within a document, fresh for the next, and keeps nothing of the name | pseudonyms |
| The key is never stored or sent; `tags.sqlite` has no words | pseudonyms |
| Nothing that the operator sends turns pseudonyms off; a `--keep-names` snapshot is refused without that option | pseudonyms |
| A changed list counts from the next job and for what a reread adds | pseudonyms |
| The detector is pinned by digests and runs offline; without it no text is prepared | pseudonyms |
| Only the eleven listed kinds of thing leave; never the list of names or the key; an error leaves as one word | privacy |
| A change of the shared block covers at least 4 micro-batches and 64 tokens per rank, and shows no rare tokens (not with sgd or full) | privacy |
| Servers' checks never store, send or log head rows; other offices see counts without names | privacy |
| A merged export converts to GGUF by the four steps, carries its chat template, and in f16 answers as `transformers` does | serving |

## The operator's tools

| promise | source |
|---|---|
| `init` pins the base model's commit and refuses a job that cannot be trained exactly; a server with another transformers checks again. | deployment, 4 |
| `init` tries a busy hub for a minute, then exits 1. | deployment, 4 |
| Servers need no private network; gradients between them go over mutual TLS. | deployment, opening; CHANGELOG |
| `export` works from one server's folder or a backup, with no server up. | deployment, Running; monitoring |
| `dismiss` ends the wait for offices; they stay enrolled, and train if they come before the end. | deployment, Running |
| Others take a slow or full disk's copies; with under three working disks, training goes on unsaved and `status` names the servers. | deployment, Running |
| After an end or a stop, `submit` starts any next job with no new enrolment; servers and `--stay` offices follow by themselves. | deployment, The next job |
| A job cannot change an office's own options. | deployment, The next job |
| `status`, `stop`, `resume`, `export`, `approve`, `audit` and `fetch` take `--job N`; `resume --job N` makes it current. | deployment, The next job |
| A `submit` that is cut short happens wholly or not at all. | deployment, The next job |
| `model.start_from` takes any export of the same base; optimizer and schedule start afresh. | deployment, The next job |
| A node takes a model, adapter or detector only with the right digest; a broken transfer carries on. | deployment, How models travel |
| `submit`, `invite` and `status` send servers what only the operator has. | deployment, How models travel |
| A wrong `--model` is an error in the first job, and passed over later. | deployment, How models travel |
| Every machine, etcd members too, can be replaced in turn while the job trains, with no other invite changed. | deployment, Replacing machines |
| A server needs room for `keep` + 2 checkpoints a job; every server gets each earlier job's last one. | deployment, Backups |
| Each server keeps a copy of the registry, so etcd needs no backup. | deployment, Backups; storage |
| `backup` does not stop the job, and holds the newest and oldest checkpoint, each earlier job's last, the jobs and the roster. | deployment, Backups |
| An earlier backup stays whole until the new one is. | deployment, Backups |
| With a lost or older registry, servers wait and prune nothing, and `status` says so. | deployment, Recovering; storage |
| `recover` goes on from the newest checkpoint; running nodes carry on, and nothing is applied twice. | deployment, Recovering |
| `recover` refuses, naming the holders, if the newest saved checkpoint is in no given folder; `--checkpoint N` goes back. | deployment, Recovering |
| A backup restores a cluster whose servers are all lost. | deployment, Recovering |
| An office that joined after the backup comes back with `invite --replace`. | deployment, Recovering |
| `recover --etcd` moves a cluster to another etcd. | deployment, Recovering |
| A job that had ended or stopped still has after `recover`. | deployment, Recovering |
| An office of another protocol names the release it needs and waits; its timer can upgrade it; `status` shows releases. | deployment, Upgrading |
| Cluster folders and event logs also carry over an upgrade; a begun job keeps its values and real names. | CHANGELOG |
| Format 1 is read; a format above 2 exits 2. | storage, Checkpoints |
| Generations and checkpoints count afresh in each job, with separate keys and folders. | storage, Many jobs |
| etcd's members are learnt from etcd; the first addresses stay as a last resort. | storage, etcd |
| `registry.json`, `head.json`, `cluster.json`, `roster.json`, invites and credentials have checksums, and damage is named or mended. | storage, Other files |
| A damaged model in the hub's cache is downloaded again. | storage, Other files |
| A commit waits at most 2 s for a log; unsynced lines go to the checkpoint's holders, where the audit reads them. | storage, Event logs |
| etcd must use TLS unless on loopback. | security, opening |
| Inviting a name in use needs `--replace`, and otherwise writes nothing. | security, Commands |
| `--etcd-cert` gives a server its own way into etcd; `revoke` exits 2 while etcd accepts it, unless `--erased`. | security, Revoking a server |
| Offices forget a revoked server's address on reaching another. | security, Revoking a server |
| An ended invite stays ended after a restore, if any server or the operator's folder knew. | security, After a restore |
| A lost `roster.json` is made again from the registry. | security, Who holds what |
| After a thief trained with an invite, the real office is told to use `--reread-all`. | security, Who holds what |
| Certificates last 730 days; an office passes over a server with a wrong clock, and `status` names it. | security, Enrolment |
| A silent IPv6 address does not hold up IPv4. | security, Firewalls |
| Offices can ask for the base model and the detector (checked by their own digests), never a starting adapter. | security, Limits |
| `status` gives each office's and server's state and the reason, also with no leader (exit 1). | monitoring, Is my box working |
| The job does not wait for an office whose invite or certificate has expired. | monitoring, Is my box working |
| Servers log each refusal once in ten minutes. | monitoring, Is my box working |
| The loss curve follows each office's own change, so it does not jump as offices come and go; all score the first and last. | monitoring, Reading the status |
| Each office's loss before and after is shown; a latecomer scores the untrained weights at the end. | monitoring, Reading the status |
| Time left counts offices' `--hours`. | monitoring, Reading the status |
| The ten alerts in `splitlap-alerts.yml` fire as listed. | monitoring, Prometheus |
| `evaluate` contacts no server, and its two files are for their owner alone. | evaluating, opening |
| `evaluate` refuses another base than the job's. | evaluating, options |
| Its held-out loss is on the documents that an office with that folder holds out. | evaluating, The report |
| It reports prompts, 168 instructions, and names and passages that a model completes; it warns, and exits 0. | evaluating, The report |
| With `clients.fetch = "approved"`, `fetch` is refused until `approve`; an approval is for one checkpoint. | evaluating, Holding back |
| `resume --set clients.fetch=approved` holds back a begun job. | evaluating, Holding back |
| Assistants rehearse public chats by default, which keeps their skills; `model.rehearsal = 0` turns it off. | evaluating; CHANGELOG |
| A job that ends 0.15 nats above its best ends as diverged, at that best checkpoint. | CHANGELOG |
| An office that lost a 0.1.0 snapshot is told so, and the job goes on without it. | CHANGELOG |
| Offices replace names and numbers with pseudonyms unless `--keep-names`. | CHANGELOG |
| New jobs derive unset keys and obey set ones; nobody trains until the offices have gathered. | CHANGELOG |
| Repeats are dropped; text that quotes a control token is skipped and reported; pairs use the chat template. | CHANGELOG |
| Each item under "Fixed" stays fixed (20 lines: merges, late and faulty offices, misread files, stop then resume, slow disks, ...). | CHANGELOG |
| `--reread`, `ledger`, `preview`, `prepare`, new formats, `compare --seeds` and `--sweep`, per-office cuts, Granite, Cohere and OPT work. | CHANGELOG, New |
