"""A core file that a scenario asks for is taken without the guest's noticing, even in the middle of computing."""

from small_programs import compile_c

SORTER = """
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
int numbers[200000];
int compare(const void* left, const void* right) { return *(int*)left - *(int*)right; }
int main(void) {
  for (int round = 0; round < 4; ++round) {
    for (int index = 0; index < 200000; ++index) numbers[index] = rand() % 1000000;
    qsort(numbers, 200000, sizeof *numbers, compare);
    printf("%ld\\n", clock());
  }
}
"""


def test_a_core_in_the_middle_of_computing_changes_nothing(simclock):
    program = compile_c(simclock, SORTER)
    settings = [{}, {"core_at": "5ms"}, {"core_at": "21ms"}]
    runs = [simclock.run({"duration": "9s", "guests": {"a": {"run": program, **keys}}}) for keys in settings]
    assert [len(list(run.files("a").glob("simclock-core.*"))) for run in runs] == [0, 1, 1]
    assert len({(run.digest, run.stdout("a")) for run in runs}) == 1
