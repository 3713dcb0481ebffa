"""What a guest is told of its pages does not depend on which host process holds them."""

ZEROS_BETWEEN_FORKS = """
import mmap, os, resource, time
heap = mmap.mmap(-1, 1 << 26, mmap.MAP_PRIVATE)
for _ in range(2_000_000):
    pass
for page in range(200):
    if os.fork() == 0:
        os._exit(0)
    heap[page << 14] = 0
    time.sleep(0.001)
    os.wait()
print(resource.getrusage(resource.RUSAGE_SELF))
"""


def test_pages_of_zeros_still_count_after_a_forking_process_leaves_its_worker(simclock):
    def usage(isolate):
        guest = {
            "run": [{"command": ["/usr/bin/python3", "-c", ZEROS_BETWEEN_FORKS]}],
            "isolate": isolate,
            "cpu": "free",
        }
        return simclock.run({"duration": "10s", "guests": {"a": guest}}).stdout("a")

    assert "ru_minflt" in (moved := usage(False))
    assert moved == usage(True)
