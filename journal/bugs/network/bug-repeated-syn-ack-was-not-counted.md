# `tcp.retransmits` left out the answer to a repeated SYN

**How it showed.** A run's summary counted 179 retransmissions where its trace had 189.

**Found by:** a tester of the tools (model-run).

**Cause and fix.** Only a SYN-ACK that the timer sent again was counted. Now one that answers a repeated SYN is too.

**Test.** `Opening.TheAnswerToARepeatedSynCountsAsSentAgain`. No try failed, and it costs nothing.
