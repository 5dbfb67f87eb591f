# Where the time goes

## The question that needs separate machines

In the main job at its full size, how far is each phase from the hardware's limit, who is last, and what do the machines wait for? And what is overlap worth against lockstep there?
One machine holds two real servers, which show neither a version's waits nor a tail. So it needs the job's own 16 servers of 8 cores, and 16 such machines for the memory of 400 offices.
