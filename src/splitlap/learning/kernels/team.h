// How a kernel shares a loop among threads. team.c has the one `Each`.

typedef void Work(const void *problem, long from, long to);
// Returns once `work` has covered 0 to `count`, in ranges, on any threads.
typedef void Each(Work *work, const void *problem, long count);
