#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

struct evp_cipher_ctx_st;

namespace simclock {

// GMAC, which is several times as quick as SHA-256. Nobody can craft two inputs with one sum, for as long as the key
// and the sums are kept from them.
class KeyedSum {
 public:
  using Key = std::array<uint8_t, 16>;
  using Value = std::array<uint8_t, 16>;

  explicit KeyedSum(const Key& key);

  // Less than 2 GiB at once.
  void add(ByteView bytes);
  // Once.
  Value finish();

 private:
  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> state_;
};

}  // namespace simclock
