# A file of an earlier VM recipe stayed in the build folder

A developer found it while taking features out of the VM's kernel.

A file that had been removed from the recipe stayed in `build/share`, and `build-vm-kernel` then failed. The build only ever added files there. CMake now clears that folder first.

It has no test, since it needs two builds. It was seen to fail and then to pass. It costs nothing.
