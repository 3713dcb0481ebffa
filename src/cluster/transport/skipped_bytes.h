#pragma once

#include <openssl/evp.h>

#include <memory>

#include "base/error.h"
#include "cluster/transport/greeting.h"

namespace simclock::cluster {

// The digest of what the answer to a ReadRequest leaves out. A file's own sums would not do, since a guest can make two
// blocks have the same.
class SkippedBytes {
 public:
  void add(ByteView bytes) {
    if (!state_) {
      state_.reset(EVP_MD_CTX_new());
      ensure(state_ && EVP_DigestInit(state_.get(), EVP_sha256()) == 1, "OpenSSL cannot compute SHA-256");
    }
    EVP_DigestUpdate(state_.get(), bytes.data(), bytes.size());
  }

  [[nodiscard]] bool empty() const { return !state_; }
  // Once, and only if it is not empty.
  ReadRequest::Digest finish() {
    ReadRequest::Digest digest{};
    EVP_DigestFinal(state_.get(), digest.data(), nullptr);
    return digest;
  }

 private:
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> state_{nullptr, EVP_MD_CTX_free};
};

}  // namespace simclock::cluster
