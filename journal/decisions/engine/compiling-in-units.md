# Compiling a folder's files together

**The problem.** The README's first command took 110 CPU minutes, and everyone who changed `scenario.h` waited for most of that again. A review had found the cause: 852 small files each parsed the same headers, and 260 each compiled fmt.

| Option | Result |
| --- | --- |
| fmt compiled once | 137 to 103 CPU s on 24 random files, in the review |
| That, and a precompiled header | 81 s. Not taken: it gains less, and hides missing includes just as units do. |
| That, and CMake's batches of eight | 337 to 79 s on 48 files. But a new file shifts every later batch of its library, which loses the compiler's cache and can bring a clash of names into files that nobody touched. |
| **That, with units chosen by folder and by a hash of the file's name** | 110.5 to 33.5 CPU minutes for the whole product, and 238 to 86 s on 32 threads |
| Units for the unit tests too | Taken out. Test files say `using namespace testing`, and their fixtures share names with the product's types, so dozens of them clashed. |

Nine names had to change. One clash was an overload and not a redefinition: a local `read_timeout` hid the kernel's. It failed to compile only because its arguments differed, which is why lint still reads each file alone.
Two files stay out of units, because Boost 1.74 finds a pointer's property map only if its headers come in one order.

**The worker is no slower.** The two builds took turns on one quiet machine of 32 threads, with `benchmarks/run --only wan dc --repeats 1 --first-seed 1401`.

| Loaded slowdown | a920f92c | 4ba00e8b |
| --- | --- | --- |
| corvid-wan | 1.62, 1.50, 1.49 | 1.54, 1.50, 1.49 |
| corvid-dc | 3.38, 3.20, 2.93 | 3.17, 3.03, 2.88 |

Both got quicker from round to round, so the difference is the machine's.
