"""Opens a snapshot with its options written out in the call."""

from splitlap.records import snapshot


def open_snapshot(data, node_dir, model_folder, job, *options, **named):
    chosen = snapshot.Options(*options, **named)
    return snapshot.open_snapshot(data, node_dir, model_folder, job, chosen)
