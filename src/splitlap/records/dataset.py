"""The upper layer's interface: documents as the numbered micro-batches that an office teaches.

`open_snapshot` makes a `Snapshot`, or brings it up to date. The rest is for scored text, for
text that is excluded while a job runs, and for a corpus that a local run deals.
"""

from splitlap.records.batches import IGNORED_LABEL, Batch, Decoded, Feedback, Snapshot
from splitlap.records.chat_table import NOBODY, ChatTable, chats_of
from splitlap.records.chats import NO_LOSS
from splitlap.records.checking import require_usable
from splitlap.records.dealing import (
    DEFAULT_CLIENTS,
    Deal,
    changes_since_deal,
    dealt_folders,
    is_dealt,
)
from splitlap.records.dealt_files import following_exclusions
from splitlap.records.earlier_jobs import history_of, inherit_all
from splitlap.records.early import EarlyReading, changes_since_reading
from splitlap.records.fixed_text import (
    FixedText,
    Scored,
    held_out_batch,
    held_out_feedback,
    open_fixed_text,
    other_batch,
)
from splitlap.records.held_out import choice_in, may_split_otherwise, older_choices
from splitlap.records.packing import FEWEST_MICRO_BATCHES, Indices
from splitlap.records.reading import FIRST_PART, Size
from splitlap.records.rest import Rest
from splitlap.records.snapshot import Options, find_names_ahead, open_snapshot
from splitlap.records.snapshot_file import ACCEPTED, SNAPSHOT, read_accepted
from splitlap.records.split_digest import accepted_digests, is_among, own_split, trains_on_held_out
from splitlap.records.tokenising import Tokeniser
from splitlap.records.watch import ExclusionWatch
from splitlap.records.withheld import require_apart, withheld
