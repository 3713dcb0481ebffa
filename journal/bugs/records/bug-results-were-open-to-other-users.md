# Results were open to every user of the machine

**How it showed.** A key of mode 0600 in `files` came back in `guests/` as 0644, below folders of 0755. Its bytes were also in a tape of
mode 0644, even if the guest had run `chmod`.

**Cause.** Results followed the umask, whatever was in them.

| option | why not, or why |
| --- | --- |
| Close the results only if a sent file is closed | It misses a key that a guest makes, one that it reads from its host and one in `env`. The first is known only at the end, when the output has long been shown. |
| Make the results folder 0700 | It may be the user's own, such as `.`, and then is not ours to change. `status` would fail for others, though it shows only figures. |
| **Make `records/`, `guests/` and Shadow's `hosts/` 0700** | One rule, whoever made the folder. They are closed only when they are made, so one `chmod` shares a run for good. |

`report.html` quotes the last lines of output, so it takes its mode from `records/`.

**Tests.** `results/test_privacy.py` searches all that another user could reach for a secret that a guest was sent and printed.
