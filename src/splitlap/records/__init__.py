"""An office's files to its snapshot.

Other packages import only `documents`, `names` and `dataset`.
"""
