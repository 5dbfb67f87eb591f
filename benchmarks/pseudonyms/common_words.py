"""Prints records/pseudonyms/common_words.txt: words that English usually writes in lower case.

python -m benchmarks.pseudonyms.common_words /usr/share/dict/{american,british}-english
"""

import json
import re
import sys
import textwrap
from pathlib import Path

from huggingface_hub import hf_hub_download

from splitlap.records.pseudonyms.words import names_of

CREDIT = """\
# The lower-case words in the vocabularies of google-bert/bert-base-cased (Apache-2.0) and
# openai-community/gpt2 (MIT), and those in SCOWL (common_words.LICENSE) that are not also names.
# Made by benchmarks/pseudonyms/common_words.py."""
NOT_ENGLISH = """
al au aux ben bree chang da das de dei del dem den der des di dos du ed eki el en er es est galvan
harmon ho ibn il ji ka la las le les lo los ma mac mit na nak ne ng ni og ou que sa se si su sur
te und une von wa zu zur
"""


def main() -> None:
    bert = Path(hf_hub_download("google-bert/bert-base-cased", "vocab.txt")).read_text().split()
    ranks = json.loads(Path(hf_hub_download("openai-community/gpt2", "vocab.json")).read_text())
    words = {word for word in bert if re.fullmatch("[a-z]{2,}", word)}
    for token, rank in ranks.items():  # a lower rank is a more frequent token
        if re.fullmatch("Ġ[a-z]{4,}", token) and rank < ranks.get(f"Ġ{token[1:].title()}", 1e9):
            words.add(token[1:])
    spelt = {word for path in sys.argv[1:] for word in Path(path).read_text().split()}
    plain = {
        word for word in spelt if re.fullmatch("[a-z]{4,}", word) and word.title() not in spelt
    }
    words |= plain - names_of(None)
    print(CREDIT)
    print(textwrap.fill(" ".join(sorted(words - set(NOT_ENGLISH.split()))), 2000))


if __name__ == "__main__":
    main()
