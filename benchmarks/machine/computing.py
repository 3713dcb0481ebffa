#!/usr/bin/python3
"""What counting instructions costs programs that compute for long with no call, under `cpu: free`.

Each computation runs natively, and then in a guest beside a sleeping process: one that is alone is never counted.
"""

import shlex
import statistics
import subprocess
import tempfile
from pathlib import Path

from timing import cpu_seconds, start

SECONDS = [0.05, 0.3, 3]

JAVA = """
public class Primes {
  public static void main(String[] arguments) {
    long found = 0;
    for (long round = Long.parseLong(arguments[0]); round > 0; --round) {
      int n = 3 + (int) (round % 1000), divisor = 2;
      while (divisor * divisor <= n && n % divisor != 0) ++divisor;
      if (divisor * divisor > n) ++found;
    }
    System.out.println(found);
  }
}
"""
NODE = "function f(n) { return n < 2 ? n : f(n - 1) + f(n - 2) }; for (let i = 0; i < process.argv[1]; ++i) f(20)"
PYTHON = "import sys; sum(n * n % 7 for n in range(int(sys.argv[1])))"


def computations(programs: Path, classes: Path) -> dict[str, tuple[list[str], int]]:
    """Each command, and the last argument that keeps it busy for about a second."""
    (classes / "Primes.java").write_text(JAVA)
    subprocess.run(["javac", classes / "Primes.java"], check=True)
    return {
        "C": ([str(programs / "machine-workloads"), "compute"], 8 * 10**8),
        "Python": (["/usr/bin/python3", "-c", PYTHON], 15 * 10**6),
        "Java": (["/usr/bin/java", "-cp", str(classes), "Primes"], 9 * 10**7),
        "node": (["/usr/bin/node", "-e", NODE], 17_000),
    }


def main() -> None:
    arguments = start(__doc__)
    runner = str(arguments.programs / "run-guests")
    # A guest has a /tmp of its own.
    with tempfile.TemporaryDirectory(dir=arguments.programs) as classes:
        for name, (command, in_a_second) in computations(arguments.programs, Path(classes)).items():
            for size in SECONDS if arguments.only in name else []:
                work = [*command, str(int(size * in_a_second))]
                guest = [runner, "--cpu", "free", "--", "bash", "-c", f"sleep 1000 & {shlex.join(work)}"]
                native, counted = (
                    statistics.median(cpu_seconds(each) for _ in range(arguments.repeats)) for each in (work, guest)
                )
                print(f"{name}: {native:.2f} s natively, {counted:.2f} s as a guest", flush=True)


if __name__ == "__main__":
    main()
