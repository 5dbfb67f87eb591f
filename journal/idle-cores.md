# Idle cores under busy lanes

## The question that needs separate machines

In [the main job](where-the-time-goes.md) a server's cores were 11 to 16% idle while every lane was in a pass, and one machine's lanes show no such thing. What do the lanes wait for?
That needs real servers beside a real exchange and real offices, but not all of them: four servers, and three machines for 100 offices.
