"""A reader for each format. Each gives the text that a person sees, and names what it omits."""
