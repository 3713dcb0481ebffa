# scenario.h alone needs none of this, so the static worker does not link it.
find_package(LibXml2 REQUIRED)
simclock_library(scenario RECURSE LINKS simclock_rootfs_import libyaml.a libre2.a LibXml2::LibXml2 lzma)
