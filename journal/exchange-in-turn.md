# Servers send to one peer at a time

## The question that needs separate machines

In [the main job](where-the-time-goes.md) an exchange took four times as long as its bytes need at a gigabit, and a server sent up to a quarter of them twice.
Is that because fifteen connections share one link, and does taking turns mend it? It needs sixteen machines with links of their own.
