# One guest with a heap that cannot be compressed, of which it keeps rewriting whole pages at random.
duration: 1000h
vars: {megabytes: 1024}
guests:
  holder:
    run:
      - /usr/bin/python3
      - -c
      - |
        import mmap, random, sys, time
        size = int(sys.argv[1]) << 20
        heap, noise = mmap.mmap(-1, size, mmap.MAP_PRIVATE), memoryview(random.randbytes(16 << 20))
        def rewrite(at):
            source = random.randrange(len(noise) - 4096)
            heap[at : at + 4096] = noise[source : source + 4096]
        for at in range(0, size, 4096):
            rewrite(at)
        while True:
            for _ in range(50):
                rewrite(random.randrange(0, size, 4096))
            time.sleep(0.01)
      - "{{megabytes}}"
