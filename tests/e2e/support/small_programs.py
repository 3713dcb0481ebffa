"""Builds the C programs of `programs/`, and those that a test puts together."""

import subprocess

from support.harness import BUILD, PROGRAMS

INCLUDES = [f"-iquote{folder}" for folder in sorted({header.parent for header in PROGRAMS.glob("*/*.h")})]
# Programs of a line or two call `sleep` or `wait` without its header, which GCC 14 would refuse.
WITHOUT_HEADERS = "-Wno-error=implicit-function-declaration"


def c_source(name):
    return (PROGRAMS / name).read_text()


def compile_c(simclock, source, *flags):
    """Returns the program's path, as a scenario names it."""
    program = simclock.fresh_path("program")
    command = ["gcc", "-O1", "-pthread", "-D_GNU_SOURCE", WITHOUT_HEADERS, *INCLUDES, *flags, "-xc", "-", "-o", program]
    subprocess.run(command, input=source.encode(), check=True)
    return f"./{program.name}"


def address_in_worker(name):
    """Where the worker has that symbol, for a program that strays into its data."""
    mangled = subprocess.check_output(["nm", BUILD / "bin/simclock-worker"], text=True)
    # Link-time optimisation gives some private names a suffix, with which a variable's cannot be demangled.
    symbols = subprocess.check_output("c++filt", input=mangled.replace(".lto_priv.0", ""), text=True).splitlines()
    return next(int(line.split()[0], 16) for line in symbols if line.endswith(f" {name}"))
