"""Forecasts a job from timings made on this machine and a queueing model of its links."""
