# Taking the unknown for anybody barred clean models

**Found by** the independent test of the fixes to the operator's tools. A base whose folder was away at `upgrade --finish` could never be trained on after a removal. And during an upgrade, `status` called a clean running job withdrawn.

**Cause.** The mark for an untraced base passed to every later job of that base, though its folder was back. Notices assumed the worst of an old record, as the ways out must.

**Fix.** A base that is at hand speaks for itself, and `upgrade --finish` names one that it cannot find. Notices go by known teachers.

**Still open:** the old job keeps its mark. And `remove` finds a merged base's own job only by its card, though the export's note names it.

**Tests.** `tests/operator/test_ancestry.py`, and `test_no_notice_calls_an_earlier_releases_running_job_withdrawn`.

**Cost.** `status` does not list an old job as withdrawn if it ended with no leader. Every way out still refuses it.
