#include "cluster/store/setup.h"

#include "base/compression.h"
#include "base/hash.h"
#include "base/serialize.h"
#include "cluster/store/sealed.h"

namespace simclock::cluster {
namespace {

constexpr std::string_view kKind = "SCSETUP\n";

}  // namespace

std::string encode_setup(const Setup& setup) { return seal(kKind, compress(encode(setup))); }

std::optional<Setup> decode_setup(std::string_view file) {
  const auto opened = unseal(kKind, file);
  return opened ? std::optional(decode_stored<Setup>(decompress(opened->payload), opened->format)) : std::nullopt;
}

std::optional<uint64_t> setup_checksum(std::string_view file) {
  const auto opened = unseal(kKind, file);
  return opened ? std::optional(hash64(as_view(opened->payload))) : std::nullopt;
}

}  // namespace simclock::cluster
