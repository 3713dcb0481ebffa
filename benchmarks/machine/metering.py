#!/usr/bin/python3
"""What the default CPU model costs in CPU time, beside `cpu: measured`, whose code runs in place."""

import statistics
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from timing import Command, cpu_seconds, start

JAVA = """
import java.util.*;
public class Words {
  public static void main(String[] arguments) {
    long total = 0;
    for (int round = Integer.parseInt(arguments[0]); round > 0; --round) {
      Map<String, Integer> counts = new HashMap<>();
      for (int n = 0; n < 5000; ++n) counts.merge("word" + n * round % 997, 1, Integer::sum);
      List<String> words = new ArrayList<>(counts.keySet());
      words.sort(Comparator.comparing(counts::get));
      total += String.join(" ", words).hashCode();
    }
    System.out.println(total);
  }
}
"""
GO = """
package main
import ("encoding/json"; "fmt"; "os"; "sort"; "strconv")
func main() {
  rounds, _ := strconv.Atoi(os.Args[1])
  total := 0
  for round := 0; round < rounds; round++ {
    counts := map[string]int{}
    for n := 0; n < 2000; n++ { counts[fmt.Sprint("word", n * round % 997)]++ }
    text, _ := json.Marshal(counts)
    json.Unmarshal(text, &counts)
    sort.Slice(text, func(a, b int) bool { return text[a] < text[b] })
    total += len(text)
  }
  fmt.Println(total)
}
"""
NODE = """
for (let round = 0; round < process.argv[1]; ++round) {
  const counts = new Map();
  for (let n = 0; n < 5000; ++n) { const word = 'word' + n * round % 997; counts.set(word, (counts.get(word) || 0) + 1) }
  JSON.stringify([...counts].sort((a, b) => a[1] - b[1]).map(([word, count]) => ({word, count})));
}
"""
PYTHON = """
import sys
def word(n): return f"word{n % 997}"
for round in range(int(sys.argv[1])):
    counts = {}
    for n in range(5000): counts[word(n * round)] = counts.get(word(n), 0) + 1
    sorted(counts, key=counts.get)
"""
PERL = (
    'for $r (1..$ARGV[0]) { my %c; $c{"word" . $_ * $r % 997}++ for 1..5000; @s = sort { $c{$a} <=> $c{$b} } keys %c }'
)
LIBC = "/usr/lib/x86_64-linux-gnu/libc.so.6"
COPIES = 40


def build(folder: Path) -> dict[str, Command]:
    """Programs whose last argument, still to be added, is a number of rounds."""
    (folder / "Words.java").write_text(JAVA)
    (folder / "words.go").write_text(GO)
    (folder / "regex.cpp").write_text('#include <regex>\nstd::regex pattern("a");')
    subprocess.run(["javac", "Words.java"], check=True, cwd=folder)
    subprocess.run(["go", "build", "words.go"], check=True, cwd=folder)
    return {
        "Go": [str(folder / "words")],
        "Python": ["/usr/bin/python3", "-c", PYTHON],
        "Perl": ["/usr/bin/perl", "-e", PERL],
        "Java": ["/usr/bin/java", "-XX:+UseSerialGC", "-cp", str(folder), "Words"],
        "node": ["/usr/bin/node", "-e", NODE],
    }


def comparisons(runner: str, folder: Path) -> Iterator[tuple[str, Command, Command]]:
    """Each name, with the command that is metered and the one that it is compared with."""
    programs = build(folder)
    rounds = {"Go": 600, "Python": 1000, "Perl": 1500, "Java": 12000, "node": 4000}
    computations = {
        "xz": ["sh", "-c", f"xz -T1 -c {LIBC} {LIBC} >/dev/null"],
        "C++ compiler": ["g++", "-O1", "-S", "-o", "/dev/null", str(folder / "regex.cpp")],
        **{name: [*command, str(rounds[name])] for name, command in programs.items()},
    }
    for name, command in computations.items():
        yield f"computing: {name}", [runner, "--cpu", "modelled", "--", *command], [
            runner,
            "--cpu",
            "measured",
            "--",
            *command,
        ]
    for name, command in {"C": ["sleep"], **programs}.items():
        for copies in 1, COPIES:
            guests = ["--copies", str(copies), "--", *command, "0"]
            yield f"starting: {copies} x {name}", [runner, "--cpu", "modelled", *guests], [
                runner,
                "--cpu",
                "measured",
                *guests,
            ]


def main() -> None:
    arguments = start(__doc__)
    print("| Workload | Metered, s | In place, s | Ratio |\n| --- | --- | --- | --- |")
    # A guest has a /tmp of its own.
    with tempfile.TemporaryDirectory(dir=arguments.programs) as folder:
        Path(folder).chmod(0o755)
        for name, metered, other in comparisons(str(arguments.programs / "run-guests"), Path(folder)):
            if arguments.only in name:
                pairs = [(cpu_seconds(metered), cpu_seconds(other)) for _ in range(arguments.repeats)]
                times = [statistics.median(column) for column in zip(*pairs)]
                ratio = statistics.median(first / second for first, second in pairs)
                print(f"| {name} | {times[0]:.3f} | {times[1]:.3f} | {ratio:.2f} |", flush=True)


if __name__ == "__main__":
    main()
