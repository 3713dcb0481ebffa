"""The programs in open_bugs/cases, by the row of docs/known-issues.md that each one shows."""

CASES_OF = {
    "Lost histories": [
        "connectors/check-passes-on-a-history-that-a-kill-cut",
        "connectors/check-passes-on-a-history-lost-to-a-failed-sync-and-a-kill",
        "connectors/check-passes-on-a-vms-history-that-disk-errors-took",
    ],
    "Keeping a volume's file": ["connectors/keep-misses-a-volume-in-the-working-folder"],
    "Servers that never came up": [
        "connectors/check-passes-beside-a-server-that-never-comes-up",
        "connectors/check-passes-though-an-execs-server-never-started",
    ],
    "An abort on a slow disk": [
        "guests/aborted-server-on-a-stalled-disk-counts-as-running",
        "guests/crash-event-hides-a-servers-own-abort",
    ],
    "An excused exit on a slow disk": [
        "guests/crash-event-fails-a-run-whose-server-would-restart",
        "guests/slow-disk-makes-a-signalled-exit-fail-the-run",
    ],
    "A reporter's child": ["connectors/check-passes-though-a-reporters-child-failed"],
    "Buffered complaints": ["connectors/done-line-on-stderr-hides-buffered-complaints"],
    "Reporters that were sent away": [
        "connectors/client-that-leaves-at-sigcont-counts-as-finished",
        "connectors/vm-client-sent-away-by-a-sibling-passes",
    ],
    "Assertions through a link": ["connectors/assertion-written-through-a-link-is-not-heard"],
    "A study's old verdicts": [
        "connectors/study-still-passes-after-its-image-was-rebuilt",
        "connectors/study-keeps-verdicts-of-a-checker-in-a-hidden-folder",
    ],
    "Unread damage": ["connectors/corruption-that-nobody-read-counts-as-applied"],
    "Durable writes in a VM": ["stores/vm-pays-no-fsync-for-direct-synchronous-writes"],
    "Corrupting a VM's mounted file": ["guests/corrupt-freezes-a-vms-programs"],
    "A failed disk and the cache": ["stores/failed-disk-takes-the-cache-from-sound-disks"],
    "Mapped files and a small cache": ["stores/mapped-file-larger-than-the-cache-gives-sigbus"],
    "The OOM killer": ["guests/oom-killer-takes-every-process-for-one-file-in-memory"],
    "A ring's syncs": ["guests/ring-sync-of-a-range-saves-the-whole-file", "guests/polling-ring-accepts-a-sync"],
    "Writes that must not wait": ["guests/write-that-must-not-wait-waits-for-the-disk"],
    "Flips that vanish": [
        "guests/corrupt-cancels-its-flips-through-a-link",
        "guests/vm-kill-undoes-listed-corruption",
    ],
    "A copy on a further disk": [
        "guests/kill-loses-a-copied-folder-on-another-disk",
        "guests/emptying-a-copied-disk-is-not-refused",
    ],
    "A sent folder over a mount": [
        "guests/kill-loses-synced-files-in-a-seeded-volume",
        "guests/vm-cannot-boot-with-sent-files-over-a-disk",
    ],
    "A VM's volume in the results": [
        "guests/vm-results-lose-a-volume-inside-a-further-disk",
        "connectors/vms-volume-is-lost-behind-a-folder-of-its-name",
    ],
    "A deep mount in a VM": ["guests/vm-with-a-deep-mount-in-a-sent-folder-kills-its-worker"],
    "A VM's edit of a linked file": ["connectors/vm-that-edits-a-linked-file-fails-at-its-end"],
    "A VM's moved folder": [
        "connectors/vm-upgrade-drops-a-folder-that-the-guest-moved",
        "guests/new-image-takes-files-from-a-folder-that-a-vm-moved",
        "stores/vm-upgrade-loses-the-files-of-a-moved-folder",
    ],
    "Old files under a new image": [
        "connectors/vm-upgrade-keeps-an-old-file-that-was-only-opened",
        "guests/upgrade-keeps-the-old-program-after-a-link-is-removed",
        "stores/upgrade-keeps-the-old-program-once-a-link-is-removed",
    ],
    "Hidden files of a new image": ["guests/new-image-loses-files-in-a-folder-the-guest-made"],
    "Emptied disks": [
        "connectors/fresh-start-on-a-new-image-fills-a-volume-from-the-old",
        "guests/emptied-disk-does-not-get-its-files-back",
        "stores/emptied-guest-lacks-its-files-on-a-further-disk",
    ],
    "An emptied disk and a second mount": ["guests/emptied-disk-joins-a-folder-to-an-old-mount"],
    "Damaged images": [
        "connectors/damaged-gzip-of-a-root-file-system-runs",
        "connectors/tar-with-a-zeroed-header-runs-in-part",
    ],
    "Shadow's large files": ["connectors/shadow-layout-lacks-a-large-output"],
    "A crash after a saved state": ["connectors/saved-state-refuses-a-later-crash"],
    "A huge sparse file": ["limits/large-sparse-file-of-the-scenario-kills-workers"],
    "Holes between hosts": ["limits/added-host-gets-a-sparse-files-holes-as-zeros"],
    "A slow uplink": ["limits/slow-uplink-makes-sound-hosts-unfit"],
    "A slow disk at the start": ["limits/compressible-file-makes-sound-hosts-unfit"],
    "Rival resumes": ["hosts/two-resumes-both-fail"],
    "A lack of threads": ["limits/agent-aborts-when-threads-are-short"],
    "Many small files": ["limits/small-files-cross-the-network-sixty-times"],
    "An unreachable coordinator": ["hosts/attach-gives-up-on-a-run-whose-coordinator-it-cannot-reach"],
    "Copies on a silent host": ["hosts/collect-is-silent-about-a-lost-hosts-copies"],
    "One lost final file": ["hosts/new-run-cannot-remake-lost-final-files"],
    "A hang-up at the start": ["hosts/hangup-as-a-saved-state-is-lent-leaves-a-folder-nobody-takes"],
    "Equal final files": ["hosts/each-worker-saves-the-same-final-file-again"],
}
