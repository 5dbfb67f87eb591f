# Forecasting a job

## The problem

An operator has to know before inviting 400 offices whether a job takes days or weeks, and what to
buy. The aim was a forecast within 20% of three real runs.

## The design

A formula, the slowest of four stages, suits one overlapped office. It cannot say how long a lockstep
version takes, because the data plan lets a large office make several trips in one version while
others wait at the barrier. So `plan` times the real passes and feeds a queueing model that has
windows, seats, the data plan and the staleness bound. The formula was not built. A job of over
40,000 trips is modelled in miniature and scaled up. The model for 400
offices takes about 9 s a mode.

Passes are timed through the server's own lanes, with every lane busy, at one micro-batch and at a
full pass. Two constants are estimates and not measurements: 0.2 ms of a server's handling for each
tensor, and 50 ms for a commit.

## Against real runs

`benchmarks/studies/plan_check.py`, stream shaper, six pinned cores of an AMD EPYC machine. Other work
kept those cores 70-100% busy whenever they were sampled, except as noted. Seconds run from the first update to the
last. Every comparison that finished is here, but for one lockstep line at 9d46f36 that was not kept.

| case | mode | plan s | run s | error | plan MB | run MB |
|---|---|---|---|---|---|---|
| upload, first model, 130 notes | sync | 119.1 | 127.7 | -7% | 33.4 | 26.4 |
| | async | 35.9 | 45.2 | -20% | 31.0 | 24.9 |
| upload (b7b48a4) | sync | 82.9 | 86.8 | -4% | 18.9 | 19.2 |
| | async | 29.2 | 31.0 | -6% | 17.9 | 18.5 |
| round-trips (b7b48a4) | sync | 65.1 | 74.3 | -12% | 20.2 | 20.6 |
| | async | 9.7 | 11.2 | -13% | 19.6 | 19.8 |
| uneven (c4624f5) | sync | 28.4 | 33.6 | -15% | 24.1 | 24.9 |
| | async | 27.0 | 33.4 | -19% | 24.1 | 24.9 |
| servers (b7b48a4) | sync | 14.5 | 21.5 | -33% | 44.5 | 44.9 |
| | async | 35.4 | 28.0 | +27% | 45.1 | 44.9 |
| servers (c4624f5) | sync | 11.2 | 56.8 | -80% | 44.4 | 45.6 |
| | async | 35.7 | 71.4 | -50% | 45.1 | 46.3 |
| servers (c4624f5), again | sync | 14.1 | 43.8 | -68% | 44.5 | 45.6 |
| | async | 34.3 | 32.7 | +5% | 45.1 | 45.5 |
| servers (9d46f36), cores idle before and after | async | 23.0 | 23.4 | -2% | 43.7 | 44.5 |
| servers (9d46f36), cores 58% busy afterwards | sync | 14.6 | 18.3 | -20% | 40.4 | 41.3 |
| | async | 33.2 | 14.9 | +123% | 44.0 | 44.5 |

Three cases are within 20% in both modes, on one run each. `servers` is not. Its real runs differ
from each other by a factor of 2.6, so the shared cores explain much of that. But lockstep was
too hopeful all four times, and a fault in the model is not ruled out: it gives each office a box
of its own, where the run put eight on four cores. On quieter cores, two overlapped runs of one
commit took 23.4 and 14.9 s, and the plan said 23.0 and 33.2 s, so neither is steady there.

## Wrong guesses

- Held-out scoring looked too small to model with care. The first model charged every office the
  job's eight held-out micro-batches, though small offices have fewer, which put traffic about 25%
  too high. It also left out the first scoring's time on a slow link.
- At 1.3B parameters, spacing the scorings by link time alone gave the smallest of 400 offices 125 GB
  to send. The leader spaces them by their whole duration, which the servers' queue sets.

## What the model found

With 400 offices on 16 saturated servers, at 4 s a micro-batch, a billion tokens take 5.7 days if the
data is equal and 9.6 days at skew 0.7, with the servers 59% busy. The model deals offices to servers
by count, as placement did at c4624f5, and the server that has the largest office then sets the
data plan's clock. This is the model's result, not a run's.
