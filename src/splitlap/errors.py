"""The errors that are shown to people without a traceback."""


class UserError(Exception):
    """A mistake that the user can cure. The message names the cause and the cure."""


class RunError(Exception):
    """The run cannot go on, through no mistake of the user's."""
