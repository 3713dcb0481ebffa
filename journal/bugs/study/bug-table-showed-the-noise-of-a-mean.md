# A study's table showed the noise of a mean

**How it showed.** A mean of 2.1454 was `2.1454000000000004`.

**Found by:** a review of the fix that gave metrics every digit, model-run.

**Cause.** Adding binary fractions leaves an error in the last digits, and the table could not tell such a figure from one that a guest printed.

**Fix.** `records/metrics.json` names the sums and means. The table rounds those to 12 digits, or to 6 decimals if that keeps more, so whole numbers and times since 1970 stay.
Rounding the figure itself was rejected: `collect` would then differ from each mean that 0.3.0 took.

**Tests.** `test_a_studys_table_rounds_only_sums_and_means`.

**Cost.** Runs from 0.3.0 have no such file, so a new table of them has every digit of a mean.

**Tries at breaking:** by a tester of the fix, model-run. Negative figures, 1e300, whole numbers past 2^53 and figures on both sides of a million came out right, and the
same after `collect` and `report`. A sum that overflows is an empty cell, and so is its mean. A sum that cancels still showed its noise: 0.1, 0.2 and -0.3 gave `5.55111512313e-17`.

**Second fix.** `metrics.json` also has each sum and mean as it comes out when the numbers are added as decimals, with no rounding until the end, and the table
rounds that. Rounding by the size of the terms was not taken, as it would lose a small term beside two large ones that cancel. The summary keeps the binary sum, so
`collect` changes no saved figure. Test: `test_a_studys_table_shows_no_noise_of_a_sum_that_cancels`.

**Third fix.** For a run from 0.4.0 or 0.3.0, the table takes the sums again from the output, by the patterns in a local agent's setup, and uses them if their binary
form is the summary's figure: `test_a_table_shows_no_noise_of_a_sum_that_0_4_0_took`. It costs a reading of each such run's output for each table.

**Tries at breaking** the third fix, by a tester of it, model-run. Studies that 0.4.0 and 0.3.0 had made got cells of 0, also with a run's `guests/` changed or gone. With its tapes, or its setups and votes,
cut short, a run kept the summary's figure. So did a sum that 0.3.0 took otherwise. No file of a run changed.

**Fourth fix.** A cluster's run, or one without `agents/`, has no setup in its folder. The table then loads the study's scenario file with that run's values, and again uses only a sum whose binary
form is the summary's figure, so an edited pattern does no harm: `test_a_table_shows_no_noise_of_a_sum_that_0_4_0_took_on_other_hosts` and the test after it. It costs a load of the scenario for each such run.

**What no fix can do.** Let a guest print `v=0.1`, `v=0.2`, `v=-0.3` and `w=5.551115123125783e-17`. A sum of the first three lines and a sum of the last leave the same folder, since 0.4.0 kept no pattern there.
The right cell is 0 for one and that figure for the other. So with the scenario's file gone too, the table keeps the figure until `collect` has brought the pattern from the hosts.
`test_a_table_shows_no_noise_of_a_sum_that_0_4_0_took_although_its_scenario_is_gone` is expected to fail.
