# One name for each thing

## The problem

A search for types that are defined twice found two or more each of `World`, `Ledger`, `Manifest`, `Stretch`, `Directory`,
`Placer`, `Order` and some twenty others. Namespaces kept the compiler happy, but a search or a sentence in the manual could mean
either. In the other direction, the engine said *shard* for what the commands call a worker, and the protocol said *term* for
an epoch. Some names were metaphors that had to be looked up.

## What was chosen

The word that users already see, in a command or a stored file, stays with that thing. The other thing gets a name that says
its job. Entries older than this one use the old names.

| was | is |
| --- | --- |
| shard | worker |
| `Party` | `LocalIndex`: a worker's or the relay's position on its host |
| `Term` | `EpochDriver` |
| `Signposts`, `Rota`, `Grapevine` | `ForwardingTable`, `CoreScheduler`, `HostTree` |
| `Scout`, `Warmer`, `Clump` | `DeliveryPrefetcher`, `CacheWarmer`, `PortGroup` |
| The engine's `Ledger`, `Order`, `Board`, `Layout`, `Team` | `GuestStatus`, `WorkerCommand`, `ClockBoard`, `PlanLayout`, `HostSelection` |
| The cluster's `World`, `Directory`, `Archive` | `ProtocolIo`, `AddressBook`, `RecordGatherer` |
| `Manifest` | `CheckpointManifest`, `RecordsManifest` |
| `Stretch` | `EpochLogs` in the ledger, `Section` in a segment, `Burst` of a thread's code |
| `Placer` | `PlanSource` in the coordinator, `GuestPlacer` in the planner, `RouterPicker` in a scenario |

## How

A script renamed identifiers folder by folder, and left string literals alone, so no format or key could change. Checkpoints and
messages are encoded by position, and hold no names. The risk was silent shadowing: where a file had both `shard` and `worker`,
one could hide the other and still compile. So the script refused any file in which two names became one, until someone had
looked. In four files the other name was changed first.

## What was left

- **Log and tape** looked like one thing, and are two. A log has all of a host's workers' segments in frames, with what guests
  saw of the host's files, and is what gets copied and committed. A tape has one worker's segments with no frames, so that readers
  can work in parallel. Both are released formats, with their own file endings. The glossary now tells them apart.
- `manifest.json` keeps its key `shard`, and scenarios their key `epoch`.
- `scenario::Guest`, `Process`, `Cpu` and `Disk` describe the things of the same name that run them.
- TCP keeps its standard words, such as `Segment`, inside `tcp::`. Small types that are private to a class or a file may share a name.
