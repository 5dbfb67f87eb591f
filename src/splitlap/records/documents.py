"""The lower layer's interface: an office's files as documents, and a report of what was skipped.

It knows nothing of tokens, jobs' ledgers or snapshots. `names.py` is its other half.
"""

from splitlap.records.document import Chat, Document, Text, Unusable
from splitlap.records.exclusions import QUOTE, Exclusions
from splitlap.records.folder import CLUTTER, SYSTEM_FOLDERS, is_clutter, list_files, read_documents
from splitlap.records.formats.found import NEEDS
from splitlap.records.formats.readers import reader
from splitlap.records.layouts import names_a_document
from splitlap.records.plain_values import as_json
from splitlap.records.pseudonyms.options import (
    KEEP_NAMES,
    LONGEST_NAME,
    PSEUDONYMS,
    Privacy,
    local_privacy,
)
from splitlap.records.report import NO_NEW_TEXT, NoUsableText, Report, some
