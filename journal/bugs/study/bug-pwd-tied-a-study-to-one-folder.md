# `${PWD}` tied a study to one folder

**Showed as:** a finished study of a Compose file with `${PWD}` was inconclusive if it was resumed from another folder. 0.16.0 passed it.

**Found by:** a tester of studies, after 0.16.0.

**Cause:** the scenario was loaded in the working folder of the study, but with the `PWD` of the present shell.

**Fix:** `resume` sets `PWD` to that working folder if it names the present one. A `PWD` that names neither is left alone, since the first command may have had it too.

**Tests:** `test_a_study_that_uses_pwd_goes_on_from_another_folder`.

**Cost:** none. A study that began behind a symbolic link still needs its own `PWD`.
