# A volume counted without its logs

**Found by** a tester of ended runs and studies.

**How it showed.** Of two `collect`s at once, one reported `copies: 1` for a log that the other had just copied.

**The cause.** A host checked the logs before their volume. A volume that arrived in between was sound, so nobody asked for it, and its logs stayed uncounted.

**The fix.** Volumes are checked first.

**The test.** `Age.AVolumeThatIsMadeAgainDuringACheckDoesNotCountWithoutItsLogs`. Two whole commands never met that moment in a schedule, where reading takes no time.

**The cost.** None.
