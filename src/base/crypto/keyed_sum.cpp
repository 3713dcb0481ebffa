#include "base/crypto/keyed_sum.h"

#include <openssl/evp.h>

#include "base/error.h"

namespace simclock {
namespace {

void ensure_gmac(int result) { ensure(result == 1, "OpenSSL cannot compute GMAC"); }

}  // namespace

KeyedSum::KeyedSum(const Key& key) : state_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  // Equal inputs must have equal sums, so it is always the same.
  constexpr std::array<uint8_t, 12> kNonce{};
  ensure_gmac(EVP_EncryptInit(state_.get(), EVP_aes_128_gcm(), key.data(), kNonce.data()));
}

void KeyedSum::add(ByteView bytes) {
  if (int taken = 0; !bytes.empty()) {
    ensure_gmac(EVP_EncryptUpdate(state_.get(), nullptr, &taken, bytes.data(), static_cast<int>(bytes.size())));
  }
}

KeyedSum::Value KeyedSum::finish() {
  Value sum{};
  int written = 0;
  ensure_gmac(EVP_EncryptFinal(state_.get(), sum.data(), &written));
  ensure_gmac(EVP_CIPHER_CTX_ctrl(state_.get(), EVP_CTRL_AEAD_GET_TAG, sizeof sum, sum.data()));
  return sum;
}

}  // namespace simclock
