# The long job's recipe on phi-1_5

The main job derived a rate of 1.2e-3 and a `max_lag` of 2, which had never been scored together on phi-1_5. When every pass lagged by 2, the training loss in versions 9 to 12
was 3.76, above the base model's. It was 3.19 with exact gradients, and 3.25 at a mean lag of 0.86. So the rate times the lag is now at most 0.00125.
