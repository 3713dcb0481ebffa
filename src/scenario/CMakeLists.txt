# scenario.h alone needs none of this, so the static worker does not link it.
find_package(LibXml2 REQUIRED)
simclock_library(scenario RECURSE LINKS simclock_rootfs_import libyaml.a static_re2 LibXml2::LibXml2 lzma)
# Boost 1.74 finds a pointer's property map only if its headers come in one order.
set_source_files_properties(network/imported_fabric.cpp network/topology.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
