# Apart from the rest of base, since the static worker does not link OpenSSL.
find_package(OpenSSL 3 REQUIRED)
simclock_library(crypto LINKS simclock_base OpenSSL::Crypto)
