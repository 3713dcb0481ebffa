# A slower host kept a busy site

**Found by** a tester of large clusters. Under corvid-store's load, one of 40 hosts needed 152 s where the median needed 40, and no move took its guests away.

**The causes,** as far as later runs showed them. Every host had one site, so the slow host could not give a site away, and the only other plan moved nearly every guest.
And each reading without a gain took a quarter off what the others had shown, so on noisy hosts the savings never reached the cost of a large move.

**The fix.** A weak host exchanges its heaviest set of guests for a lighter one from a stronger host, which moves just two sets. Savings fade more slowly the dearer the move is.
The tests are `Stragglers.ABusySiteOnASlowerHostChangesPlacesWithAnIdlerOne` and `BalancerTest.MakesADearMoveAlthoughSomeReadingsShowNoGain`.

**Cost.** None was measured.
