"""A long command may take several lines."""

FOLDED = """
duration: 1s
guests:
  a:
    run: >
      sh -c
        "echo a; echo b"
"""


def test_an_indented_line_continues_a_command(simclock):
    assert simclock.run(FOLDED).stdout("a") == "a\nb\n"


def test_lines_that_are_all_indented_are_still_refused(simclock):
    file = simclock.scenario_file({"duration": "1s", "guests": {"a": {"run": "  echo a\n  false"}}})
    assert "its line break" in simclock("run", file, status=2).stderr
