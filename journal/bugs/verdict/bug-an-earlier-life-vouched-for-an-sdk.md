# An earlier life vouched for an SDK

**Found by** a tester of the fixes to verdicts.

**How it showed.** A check of assertions passed although a server dropped `ANTITHESIS_SDK_LOCAL_OUTPUT` after a reboot.

**Cause.** The judge knew a program by its pid, and each boot gives out the same pids.

**Fix.** It also goes by the scenario's process and its life.

**Test.** `test_an_earlier_life_does_not_vouch_for_an_sdk`.

**Cost.** None.
