"""Threads that each have their own number of cores for torch."""

from concurrent.futures import ThreadPoolExecutor

import torch


def use_cores(cores: int) -> None:
    """Sets the calling thread's share."""
    torch.get_num_threads()  # else torch's lazy set-up would later undo the next line
    torch.set_num_threads(cores)


def executor(name: str, cores: int, threads: int = 1) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(threads, name, initializer=use_cores, initargs=(cores,))
