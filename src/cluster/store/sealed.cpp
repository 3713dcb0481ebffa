#include "cluster/store/sealed.h"

#include "base/error.h"
#include "base/hash.h"

namespace simclock::cluster {
namespace {

constexpr uint32_t kFormatVersion = 13;

struct [[gnu::packed]] Header {
  char kind[8];
  uint32_t version;
  uint64_t checksum;  // Seeded with the version, so that damage to it is not taken for a later release.
};

}  // namespace

std::string seal(std::string_view kind, std::string_view payload) {
  Header header{.version = kFormatVersion, .checksum = hash64(as_view(payload), kFormatVersion)};
  kind.copy(header.kind, sizeof header.kind);
  return std::string(as_text(bytes_of(header))).append(payload);
}

std::optional<Unsealed> unseal(std::string_view kind, std::string_view file) {
  if (file.size() < sizeof(Header) || !file.starts_with(kind)) {
    return std::nullopt;
  }
  const auto header = load<Header>(as_view(file).data());
  const std::string_view payload = file.substr(sizeof header);
  if (header.checksum != hash64(as_view(payload), header.version)) {
    return std::nullopt;
  }
  if (header.version > kFormatVersion) {
    throw InputError("the run's data was written by a later release of simclock");
  }
  return Unsealed{payload, {header.version}};
}

}  // namespace simclock::cluster
