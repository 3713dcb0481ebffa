#include "base/secrets.h"

#include <algorithm>
#include <cstring>

namespace simclock {
namespace {

constexpr size_t kKeyBytes = kKeyPrefix.size() + kKeyDigits;

bool is_digit(char each) { return (each >= '0' && each <= '9') || (each >= 'a' && each <= 'f'); }

bool has_key(std::string_view text) {
  while (const auto* found =
             static_cast<const char*>(memmem(text.data(), text.size(), kKeyPrefix.data(), kKeyPrefix.size()))) {
    text.remove_prefix(found - text.data() + kKeyPrefix.size());
    if (text.size() >= kKeyDigits && std::ranges::all_of(text.substr(0, kKeyDigits), is_digit)) {
      return true;
    }
  }
  return false;
}

std::string_view end_of(std::string_view text) { return text.substr(text.size() - std::min(text.size(), kKeyBytes)); }

}  // namespace

bool is_key(std::string_view text) { return text.size() == kKeyBytes && has_key(text); }

void KeyFinder::add(std::string_view bytes) {
  tail_ += bytes.substr(0, kKeyBytes);
  has_found_ = has_found_ || has_key(tail_) || has_key(bytes);
  tail_ = std::string(end_of(bytes.size() > kKeyBytes ? bytes : tail_));
}

}  // namespace simclock
