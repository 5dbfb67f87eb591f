import asyncio, ctypes, os, sys, threading, time, struct, collections, random
from benchmarks.studies import lane_pace as L

given = L.begin()
lanes, folder, job = L.prepare(given)
duty = float(os.environ.get("STALL", 0.3))
held = ctypes.PyDLL(None)
libc = ctypes.CDLL(None)


def stall():
    while duty:
        held.usleep(400)
        time.sleep(0.00046 * (1 - duty) / duty - 0.0001)


threading.Thread(target=stall, daemon=True).start() if 0 else None
from splitlap.learning.kernels import wide

n = [0]
M = wide._multiply


def mul(*a, **k):
    n[0] += 1
    [time.sleep(0.0003) for _ in range(20)]
    return M(*a, **k)


wide._multiply = mul


def policy(tid, pol, slice_):
    assert libc.syscall(314, tid, struct.pack("IIQiIQQQ", 48, pol, 0, 0, 0, slice_, 0, 0), 0) == 0


def ab():
    while (
        not getattr(getattr(lanes, "_shares", None), "_crew", None)
        or len(lanes._shares._shares) < lanes.count
    ):
        time.sleep(0.2)
    threading.Thread(target=stall, daemon=True).start()
    time.sleep(3)
    crew = lanes._shares._crew
    tids = [t.native_id for t in threading.enumerate() if t.name == "crew"]
    C = crew._cores
    modes = [(0, "n"), (1, "n"), (2, "n"), (1, "long"), (2, "long"), (2, "idle")]
    res = collections.defaultdict(list)
    for r in range(5):
        random.shuffle(modes)
        for x, p in modes:
            crew._library.resize(crew._own, C + x)
            for i, t in enumerate(tids):
                policy(
                    t, 5 if p == "idle" and i >= C - lanes.count else 0, 10**7 if p == "long" else 0
                )
            time.sleep(0.5)
            a, c = n[0], L.counters()
            time.sleep(1.5)
            d = (L.counters() - c).tolist()
            res[x, p].append(((n[0] - a) / d[0], d[1] / d[0]))
    for k, v in sorted(res.items()):
        print(
            k,
            "%.0f" % (sum(a for a, _ in v) / len(v)),
            "idle %.2f" % (sum(a for _, a in v) / len(v)),
            [round(a) for a, _ in v],
            flush=True,
        )
    [c.kill() for c in __import__("multiprocessing").active_children()]
    os._exit(0)


threading.Thread(target=ab, daemon=True).start()
asyncio.run(L.measure(lanes, folder, job, given))
