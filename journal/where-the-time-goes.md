# Where the time goes in the full fleet

**The question.** The last run of the full fleet on separate machines was of release 0.2, whose forks asked no quorum. What is the excess of release 0.3 there, which phases make
its median and its tail, and are the machines busy or waiting? One machine cannot say: it holds a twentieth of the tenants, and all its roles share processors and a page cache.
The answer needs the 14 machines of [the earlier runs](the-fleet-on-separate-machines.md), for about half an hour.
