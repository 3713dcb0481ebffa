# scenario.h alone needs none of this, so the static worker does not link it.
simclock_library(scenario RECURSE LINKS simclock_base yaml-cpp igraph)
