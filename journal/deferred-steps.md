# A lagging step is deferred, not shortened

The cap on a lagging step's rate took most of what a high rank gains. A third of a step is now taken at once, and the rest is spread over the next ones.
