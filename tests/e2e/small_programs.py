"""Builds the C programs that tests hold as text."""

import subprocess


def compile_c(simclock, source, *flags):
    """Returns the program's path, as a scenario names it."""
    program = simclock.fresh_path("program")
    command = ["gcc", "-O1", "-pthread", "-D_GNU_SOURCE", *flags, "-xc", "-", "-o", program]
    subprocess.run(command, input=source.encode(), check=True)
    return f"./{program.name}"
