# `--run ID/` wrecked a live run

**Showed as.** Sound hosts set their votes aside, and one command removed a live run's files.

**Found by:** a tester of the operator's tools.

**Cause.** Agents knew runs by the text of the id and folders by its path, so each looked after one folder twice.

**Fix.** Every `--run` is cut down to the folder's name, and an agent hangs up on any other spelling.

**Test.** `test_a_run_has_one_id_however_it_is_spelt`.
