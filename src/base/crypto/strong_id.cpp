#include "base/crypto/strong_id.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include <array>

#include "base/content_id.h"
#include "base/error.h"

namespace simclock {

StrongSummer::StrongSummer()
    : state_(EVP_MD_CTX_new(), EVP_MD_CTX_free),
      speller_([state = state_.get()](ByteView bytes) { EVP_DigestUpdate(state, bytes.data(), bytes.size()); }) {
  ensure(state_ && EVP_DigestInit(state_.get(), EVP_sha256()) == 1, "OpenSSL cannot compute SHA-256");
}

StrongId StrongSummer::finish(uint64_t size) {
  speller_.finish(size);
  std::array<uint8_t, kStrongIdDigits / 2> sum{};
  EVP_DigestFinal(state_.get(), sum.data(), nullptr);
  return fmt::format("{:02x}", fmt::join(sum, ""));
}

StrongId strong_id_of(const FileDescriptor& file, uint64_t size) {
  StrongSummer summer;
  for_each_data(file, size, std::bind_front(&StrongSummer::add, &summer));
  return summer.finish(size);
}

}  // namespace simclock
