# A grown pack of whole stripes kept its extra bytes

**Showed as:** a final pack with bytes past its end was listed with them if its true length was a whole number of MiB, so that its table could not be found.

**Found by:** a tester of saved states, by reading.

**Cause:** the parity of such a file ends with an empty stripe, which was taken for damage.

**Fix:** an empty stripe marks the end if it is stored whole and unchanged, and the stripe before it is full and has the last block of the file.

**Tests:** `AFinalFileOfWholeStripesThatHasGrownKeepsItsLength`.

**Cost:** none.
