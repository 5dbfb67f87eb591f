# Trials from the guides alone

Version 0.2.0 was installed and run from the guides, with the source unread, on loopback, on a busy machine. The offices' files were invented: notes from five
templates, as chats, CSV, XLSX, DOCX, PDF, RTF, mail and UTF-16 text, with damaged and stray files among them. Each figure is one run.

| trial | result |
|---|---|
| Three servers on etcd and five offices enrol once. Job 2 goes on from job 1 with another cut and rank, new notes and a `--reread`. Job 3 is on another model. A server is killed in each. | All three audits pass, with every office's ledger. |
| `evaluate` on job 2's export (SmolLM2-135M-Instruct) | It does both quarters' tasks. It follows 127 of 168 instructions, as its base does, though sums fall from 8 to 2 of 12. It completes none of 81 names. llama.cpp gives the same answer to a test note. |
| Offices with an old release, other data, an expired invite, a stolen invite, and one that was killed | `status` gives each cause. Prometheus fires for a killed server, a refused office and the page being down. |
| Servers move to a release with another protocol | The offices name it and wait. The timer's script installs it from a folder, and they carry on. No systemd ran the units. |
| A proxy with a password; one that blocks the hub; a silent IPv6 address | Each office trains. The second gets the model and the detector from the servers. |
| A `datasets.Dataset`, a model in memory and a Lion optimizer of one's own, at K = 1, 4 and 16 | The plot and its ranges. |

## Six untidy offices

They taught SmolLM2-135M-Instruct to turn a note into a docket line, by `splitlap run` at the defaults. They had 48 clients, and at each office one was in about
two fifths of the notes. Stock `transformers` scored each export on 60 new notes with other surnames, and sampled 180 answers and openings that invite a name.

| | lines exactly right, of 60 | samples with a client's surname or phone, of 180 |
|---|---|---|
| One epoch, pseudonyms | 60 | 0 |
| One epoch, names kept | 60 | 0 |
| Three epochs, pseudonyms | 60 | 0 |
| Three epochs, names kept | 60 | 3 |

The base model gets no line right. This is weak evidence for pseudonyms, since the model hardly leaks without them: nearly every name that it learns can be copied from the question.

## What they found

| stumble | cure |
|---|---|
| An office that stopped on its own files, model or disk showed as "it closed the connection". | It calls once more and sends one of six words. Its own message could quote a file's name. The reason in a closing frame would not do either, since the error often outlasts the connection. |
| After a stranger had trained under an office's name, `check` said "Ready" and `client` was refused. | `check` asks for the office's saved account, and applies the leader's rule. |
| `status` gave one ended job two pairs of losses: 1.876 to 0.257, and 1.918 to 0.299. | The first was the curve, which is chained from samples and lacked a late office. An ended job now shows the second. |
| A healthy run said about once a minute that an office was absent, and advised dismissing it. | It was changing servers. The notice now waits ten seconds, as the rate already did. |
| The install for CPUs failed against an index that had only torch, since it asked there for the pinned dependencies too. | `--no-deps`. PyTorch's own index was not tried. |
| `init` checked the model before it found that etcd was down. A staying office joined an ended job once more. The audit's guide left out later jobs' logs. | Each is mended. |

A server that is invited without `--etcd-cert` still gets the operator's key for etcd, and `invite` now says so. splitlap has no authority to make another with,
and refusing would break 0.1.0's guide.

`plan` believes its timings. With its four cores in use by other programs it timed an office's step at 906 ms in one mode and 39 ms in the other, and gave no warning.
