find_package(LibArchive REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(ZLIB REQUIRED)
simclock_library(rootfs_import LINKS simclock_rootfs simclock_crypto LibArchive::LibArchive OpenSSL::Crypto ZLIB::ZLIB
  static_re2)
