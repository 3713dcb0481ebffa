# A given file vanished, a populated mapping was no copy, and a failed bind lost data

**How it showed.** In three ways, a process guest had other data than a VM guest.

1. With `files: {conf/b: mine, conf: conf}` there was no `conf/b`.
2. A private writable mapping made with `MAP_POPULATE` showed later writes to its file.
3. A `bind` that failed, on a TCP connection that had ended, threw away its unread bytes.

**Found by:** a tester of guests (model-run).

**Causes.** The folder replaced the one that had been made for the file. Populating only counted the pages. And `bind` first let go
of the connection, to give its port back.

**Fixes.** A folder now goes before the entries inside it, for both kinds of guest, and an entry inside a plain file is refused.
Populating and `mlock` store to each such page. A
connection with unread bytes stays.

**Tests.** `test_a_given_file_goes_into_a_given_folder_in_either_order` in `test_files.py`, `conformance.files.populating_copies`, and
`a_bind_that_fails_leaves_the_unread_bytes` in `test_sockets_beside_linux.py`.

**Cost.** Populated pages now take the host's memory, as they take Linux's. The first fix made such a socket give
`EINVAL` to any `bind` until its bytes had been read, where Linux may allow one. It now gives up its port and keeps the bytes:
`test_a_socket_whose_connection_has_ended_can_be_bound_before_it_is_read`.

**Tries at breaking.** A review (model-run) found that the contents of a given folder had been overlooked. An entry below a plain file in one silently replaced
that file in a process guest, and failed a VM as it booted; it is now refused. An entry with the name of a folder in one replaced that folder in a process guest, but
went into it in a VM; it now replaces it in both. The tests are `test_a_given_file_cannot_go_into_a_plain_file_of_a_given_folder` and
`test_an_entry_replaces_what_a_given_folder_has_by_its_name`. The flags of populating [also differed](bug-calls-read-holes-that-had-no-room.md).

A tester (model-run) then put entries on and below symbolic links in a given folder, and killed and restarted the guest. Both kinds of guest had the same files.
