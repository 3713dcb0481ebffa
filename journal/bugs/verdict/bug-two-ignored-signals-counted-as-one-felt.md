# A paused VM's client felt a signal that it ignored

**Showed as:** a sound client was inconclusive after two `SIGCONT` events in one pause of its VM.

**Found by:** a tester of verdicts (model-run).

**Cause:** both signals were counted before init said that either was ignored, and only the first was then taken back.

**Fix:** each signal that is ignored takes back one of its number.

**Test:** the life "is continued twice in a pause".

**Cost:** none.
