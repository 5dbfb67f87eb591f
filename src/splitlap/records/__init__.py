"""An office's files to its snapshot: formats, cleaning, pseudonyms and packing."""
