#include "base/secrets.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "base/hash.h"

namespace simclock {
namespace {

constexpr size_t kKeyLength = kKeyPrefix.size() + kKeyDigits;

bool has_key(std::string_view text) {
  while (const auto* found =
             static_cast<const char*>(memmem(text.data(), text.size(), kKeyPrefix.data(), kKeyPrefix.size()))) {
    text.remove_prefix(found - text.data() + kKeyPrefix.size());
    if (text.size() >= kKeyDigits &&
        text.substr(0, kKeyDigits).find_first_not_of("0123456789abcdef") == std::string_view::npos) {
      return true;
    }
  }
  return false;
}

std::string_view end_of(std::string_view text) { return text.substr(text.size() - std::min(text.size(), kKeyLength)); }

}  // namespace

SecretMark SecretMark::of(std::string_view secret) { return {secret.size(), hash64(as_view(secret))}; }

bool SecretMark::begins_file(int descriptor) const {
  std::string start(length, '\0');
  start.resize(check_call(pread(descriptor, start.data(), length, 0), "cannot read"));
  return start.size() == length && of(start).hash == hash;
}

void KeyFinder::add(std::string_view bytes) {
  tail_ += bytes.substr(0, kKeyLength);
  has_found_ = has_found_ || has_key(tail_) || (bytes.size() > kKeyLength && has_key(bytes));
  tail_ = std::string(end_of(bytes.size() > kKeyLength ? bytes : tail_));
}

}  // namespace simclock
