# How many steps a round needs

`python -m benchmarks.studies.round_steps` teaches many offices' facts in one process, with the product's layers and optimizer. With 100 offices and twelve passes on pythia-14m, 22 steps gave 7% in a new wording, 87 gave 31%, and 345 gave 67%. So a round's steps grow with the root of its trips.
