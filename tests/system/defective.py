"""Entry points of nodes whose rules raise an exception, once the job has saved something."""

from altered_nodes import folder_of

from splitlap.cli.main import main
from splitlap.protocol import messages as m
from splitlap.protocol import tier_messages as t
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.core import Shard

SECRET = "a private word"


def fail_in_the_rules():
    Ranges.of([SECRET, 0])


def once_in_an_offices_message(words):
    mark, real = folder_of(words).parent / "raised", Shard.from_client

    def from_client(self, link, client, message, *more):
        real(self, link, client, message, *more)
        if isinstance(message, m.Gradient) and self.checkpoint and not mark.exists():
            mark.touch()
            fail_in_the_rules()

    Shard.from_client = from_client
    return main(words)


def always_in_a_servers_message(words):
    real = Leader.from_shard

    def from_shard(self, server, message, now):
        if isinstance(message, t.Claim) and self.generation > 1:
            fail_in_the_rules()
        if self.measures.record.tokens_saved and server != self.servers[0]:
            fail_in_the_rules()
        real(self, server, message, now)

    Leader.from_shard = from_shard
    return main(words)
