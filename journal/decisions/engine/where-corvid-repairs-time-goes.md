# Where corvid-repair's time goes

## The question

Written before the machine was borrowed. **Does corvid-repair run at its full size on the defaults, and where does its time go?** It needs a whole machine for half an hour or more. The largest that we could have
has 32 cores, 64 GiB of memory and 24 GB of free disk. Several smaller ones would not do, since [a data centre on hosts that are 2 ms apart](the-missing-time.md) has a slowdown of 300 to 500 while it is busy.
