# With standard output closed, progress went into a TLS connection

Connections took the free descriptors 1 and 2, and healthy hosts were lost. Every command opens `/dev/null` on any closed
standard stream first. Test: `test_closed_standard_streams_are_given_to_no_file_or_connection`.

**Tries at breaking it.** `collect`, `resume`, `report`, `verify` and a study ran with each stream closed, and with all three.
All ended well, and the resumed run lost no host.
