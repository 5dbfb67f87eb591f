# One crew for all of a server's passes
