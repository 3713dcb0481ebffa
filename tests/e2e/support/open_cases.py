"""The programs in open_bugs/cases, by the row of docs/known-issues.md that each one shows."""

CASES_OF = {
    "A huge sparse file": ["limits/large-sparse-file-of-the-scenario-kills-workers"],
    "Holes between hosts": ["limits/added-host-gets-a-sparse-files-holes-as-zeros"],
    "A slow uplink": ["limits/slow-uplink-makes-sound-hosts-unfit"],
    "A slow disk at the start": ["limits/compressible-file-makes-sound-hosts-unfit"],
    "A lack of threads": ["limits/agent-aborts-when-threads-are-short"],
    "Many small files": ["limits/small-files-cross-the-network-sixty-times"],
    "Equal final files": ["hosts/each-worker-saves-the-same-final-file-again"],
}
