"""Unquoted numbers reach a program as `docker compose config` spells them."""

from support.projects import add_image

SPELLINGS = {
    "1000000.0": "1e+06",
    "1e6": "1e+06",
    "12345678.9": "1.23456789e+07",
    "0b11": "3",
    "1000000": "1000000",
    "18446744073709551615": "18446744073709551615",
}


def test_large_and_binary_numbers(simclock):
    add_image(simclock, "box")
    variables = ", ".join(f"V{index}: {text}" for index, text in enumerate(SPELLINGS))
    (simclock.folder / "e").write_text('E="\\0101\\012x"\n')
    run = simclock.run(
        f"services: {{s: {{image: box, command: env, env_file: e, environment: {{{variables}}}}}}}",
        images="images",
        duration="1s",
    )
    got = dict(line.split("=") for line in run.stdout("s").splitlines())
    assert [got[f"V{index}"] for index in range(len(SPELLINGS))] == list(SPELLINGS.values())
    assert got["E"].startswith("A\\")
