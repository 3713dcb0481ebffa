# scenario.h alone needs none of this, so the static worker does not link it.
# igraph's archive gives just its GML reader, where its shared library would load BLAS and Fortran at every start.
find_package(LibXml2 REQUIRED)
simclock_library(scenario RECURSE LINKS simclock_rootfs_import libyaml.a libigraph.a libre2.a LibXml2::LibXml2 lzma)
