"""The steps of a run that are forked."""

from contextlib import ExitStack
from pathlib import Path
from unittest.mock import Mock

from splitlap.lab.forked_steps import check_model, start_step


def test_a_step_that_nobody_waits_for_is_ended_before_its_folder_is_removed():
    launcher, had_folder = Mock(), []
    with ExitStack() as cleanup:
        start_step(cleanup, launcher, check_model, {})
        folder = Path(launcher.start.call_args.args[0].log).parent
        launcher.start.return_value.kill.side_effect = lambda: had_folder.append(folder.exists())
    assert had_folder == [True] and not folder.exists()
