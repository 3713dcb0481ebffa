# A test rewrote a program that its run was reading

A full run of the tests found it, at a load of over 100.

`test_corruption_is_silent_lasting_and_told_in_the_summary` failed, since its first run said that the guest's script "is neither a readable x86-64 program nor a script".
The test made its second scenario after it had started the first run, and making a scenario copies the script anew. The script and the run's error have the same time of change, so the run read the file while it was empty. simclock was right to refuse it.

The test now makes both scenarios first. Its workload and assertions are unchanged, and it costs nothing.
