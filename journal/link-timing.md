# Timing an office's link

## The problem

The window, bits, batch, merge period and cuts all follow from the rate that each office measures before the first step. On `wide`'s worst link
(20 Mbit/s, 300 ms, 1% loss) one run got a window of 6 and took 337 s. With 18 set by hand it took 233. Both had four offices on one machine.
The day before, the same link had been given windows from 10 to 15, and we had put the differences down to the code and the machines.

The probe ran for ten round trips, which is enough for TCP without loss. With loss, BBR's rate grows by only about 1.35 a round trip: a plain flood
took 12 to 16 round trips to fill 20 Mbit/s. We suspected the receive buffer, but growing it beforehand changed nothing at 20 and 35 Mbit/s.

## The designs

Each cell is twelve offices behind the packet shaper, on a crowded machine: the least and the median share of the link's rate that was found, and the mean seconds.

| | 20 Mbit/s, 300 ms, 1% | 35, 190, 0.5% | 50, 300, 1% | 0.5, 200, 0.5% |
|---|---|---|---|---|
| Ten round trips | 6%, 34%, 3.6 | 10%, 55%, 2.6 | 3%, 8%, 3.1 | 66%, 99%, 2.5 |
| More for each doubling of the pieces, but ending at the first slow echo | 10%, 33%, 4.1 | 31%, 87%, 3.9 | 5%, 10%, 3.7 | 72%, 100%, 4.2 |
| Only pausing at a slow echo, for up to 30 round trips | 55%, 83%, 9.7 | 65%, 85%, 6.5 | 20%, 60%, 10.1 | 68%, 98%, 4.1 |
| That, with at most 10 MiB, and the rate over the last half of the pieces | 37%, 72%, 9.3 | 55%, 91%, 5.4 | 33%, 55%, 7.6 | 99%, 102%, 2.7 |
| The rate over the last half of the time | 44%, 73%, 9.3 | 40%, 72%, 5.4 | 14%, 40%, 7.7 | 99%, 101%, 2.7 |
| **Over the last 35% of the time** | 51%, 73%, 9.3 | 64%, 79%, 5.4 | 25%, 44%, 8.0 | 75%, 100%, 2.5 |

The fourth row once read 2,000 times too high, when half of its few pieces came in one burst behind a lost packet. A share of the time cannot do that.

Everyone waits for the longest probe, so an office spends no more bytes on it than 1.5% of its epoch, or 2 MiB. A small office on a fast link is therefore still
understated. In `wide` the start is 2 to 5 s longer for it. Since the probe still errs low, tensors that often lose a packet also get a third more window.

Not built: the kernel's own estimate, which stops at the first proxy, and a window that ignores the rate, which would age the gradients of truly slow links.
