# scenario.h alone needs none of this, so the static worker does not link it.
# igraph's archive gives just its file readers, where its shared library would load BLAS and Fortran at every start.
simclock_library(scenario RECURSE LINKS simclock_base libyaml.a libigraph.a xml2 lzma)
