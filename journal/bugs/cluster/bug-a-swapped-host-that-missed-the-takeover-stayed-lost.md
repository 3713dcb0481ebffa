# A swapped host that missed the takeover stayed lost

The drill's new step `swap` got stuck on seed 52007. The coordinator of a detached run had swapped addresses with another host, and that other one booted a second after the takeover. It was never a member again,
though the manual says that a swap needs nothing. 0.13.0 does the same.

The deputy found one disk at the late host's address, and so cleared that host's address in the charter. The address that the first disk had left then belonged to no host, so nobody called it.
The seeded schedules had both hosts late, or neither. One case had a single late host, beside a drained one, and allowed it to stay out.

Now a host whose address was taken is called at the address that the move has left free, at the end of a chain of moves if need be. That is only a guess at where to call, and `greet` still decides who answers.
A drained host's address is never given away, since it is not to be called.

The other option was to keep such addresses in the charter as spare numbers. That would change the stored format, and leave entries that nothing removes.
