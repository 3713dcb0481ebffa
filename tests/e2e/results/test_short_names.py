"""Short paths that differ in a character or two are never taken for each other."""


def test_guests_of_one_worker_keep_the_names_of_their_files(simclock):
    names = [f"db{index}" for index in range(8)]
    guests = {name: {"run": ["touch", *names]} for name in names}
    run = simclock.run({"duration": "5s", "guests": guests}, cores=1, hosts=1)
    for guest in guests:
        assert sorted(path.name for path in run.files(guest).iterdir()) == names


def test_a_missing_path_of_the_host_lends_its_answer_to_no_listing(simclock):
    # Under XXH3, these two paths collide if the seeds are 0 and 2.
    script = "test -e /usp-lib; ls /usr/lib"
    run = simclock.run({"duration": "5s", "guests": {"a": {"run": ["sh", "-c", script]}}})
    assert "os-release" in run.stdout("a").split()
