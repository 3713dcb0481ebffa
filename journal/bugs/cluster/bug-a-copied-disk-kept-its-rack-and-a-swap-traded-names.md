# A copied data folder kept its original's rack, and a swap of addresses traded names

## The copy

A takeover that found a copy of a host's data folder, while the original was off, gave it the rack that the user had named for the original. Both copies of a file could then lie in one rack.
The run's own records cannot tell that from a machine with a new address.

| Option | Outcome |
| --- | --- |
| Remember in the ledger which address had a copy | Not built. It helps only if some coordinator has heard both. |
| Drop the named rack of any disk that turns up at another address | Not built. A cluster whose addresses all change would lose all its racks. |
| Tie the named rack to the data folder itself | Built. The agent reports a hash of the folder's inode and time of birth, which a rename and a reboot keep and a copy does not. |

A folder that is restored from a backup also loses its named rack, with the usual warning, unless the files go back into the same folder. A clone of the whole disk, block by block, is still taken for the original.

## The swap

A link that called `host1`'s address and found `host2`'s disk made the two trade numbers, because links call by number. So `drain host1` drained the other disk.
Now the two trade addresses, the call is dropped, and the right link calls again. A greeting says at which address it was made, since the other link's call may be under way while the table changes.

## The advice

An agent whose `--rack` differs from the named rack is refused. If most are, the run has no majority, and the advice to use `hosts add` could not help. The message now gives the flag that undoes the change, then `resume --cluster`, and says when `hosts add` works.

**Tests:** `Racks.ACopyOfADiskThatIsFoundWhileItsOriginalIsOffHasNone`, `Racks.HostsThatSwapAddressesInMidRunKeepTheirNames` and `Racks.EachAdviceHelpsWhenMostAgentsStateOthers`.
