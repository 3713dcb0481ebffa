"""What a direct write past a file's end uncovers after a power loss."""

from support.open_bugs import beside_linux
from support.python_guests import answer_to


@beside_linux("a power loss keeps no bytes past a file's end")
def test_it_uncovers_an_append_that_reached_the_disk_without_its_size(simclock, vm_kernel, kind):
    script = """
is_first_boot, file = not os.listdir(), os.open("log", os.O_RDWR | os.O_CREAT)
if is_first_boot:
    os.write(file, b"o" * 100), os.sync(), os.write(file, b"n" * 900)
    libc.sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), 7), time.sleep(9)
size = os.fstat(file).st_size
os.pwrite(os.open("log", os.O_RDWR | os.O_DIRECT), mmap.mmap(-1, 4096), 16384)
print(size, os.pread(file, 4096, 0).count(b"n"))
"""
    assert answer_to(simclock, kind, script, events=[{"at": "1s", "kill": "a", "for": "1s"}]) == "100 900"
