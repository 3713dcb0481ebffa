# A connection kept a narrow path's segment size for ever

**Showed as:** ten minutes after "fragmentation needed", a VM's connection sent full segments again, and a process guest's did not.

**Found by:** the author of path MTU discovery, who listed it as a known issue.

**Cause:** the connection kept only its present size, and not the one that the handshake allowed.

**Fix:** it keeps both. At each write it follows the path's MTU upwards, as Linux's `tcp_current_mss` does.

**Test:** `test_a_connection_tries_the_full_size_again_after_ten_minutes`, beside a VM.

**Cost:** one comparison for each write.
