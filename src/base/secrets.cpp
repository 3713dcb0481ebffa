#include "base/secrets.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/hash.h"

namespace simclock {
namespace {

constexpr size_t kKeyLength = kKeyPrefix.size() + kKeyDigits;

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

// Each try is read from its end, so that most bytes of most files are skipped.
bool has_digits_with_hash(std::string_view text, uint64_t hash) {
  for (size_t start = 0, digits_until = 0; start + kKeyLength <= text.size();) {
    const size_t known = std::exchange(digits_until, start + kKeyLength);
    size_t first_digit = digits_until;
    while (first_digit > known && is_digit(text[first_digit - 1])) {
      --first_digit;
    }
    if (first_digit > known) {
      start = first_digit;
    } else if (hash64(as_view(text.substr(start++, kKeyLength))) == hash) {
      return true;
    }
  }
  return false;
}

std::string_view end_of(std::string_view text) { return text.substr(text.size() - std::min(text.size(), kKeyLength)); }

}  // namespace

SecretMark SecretMark::of(std::string_view secret) {
  // A pattern that someone typed, such as all zeros, repeats.
  const bool is_random_digits = secret.size() == kKeyLength && std::ranges::all_of(secret, is_digit) &&
                                secret.find(secret.substr(0, kKeyLength / 4), 1) == std::string_view::npos;
  return {secret.size(), hash64(as_view(secret)), static_cast<uint64_t>(is_random_digits)};
}

bool SecretMark::begins_file(int descriptor) const {
  std::string start(length, '\0');
  start.resize(check_call(pread(descriptor, start.data(), length, 0), "cannot read"));
  return start.size() == length && of(start).hash == hash;
}

bool KeyFinder::is_in(std::string_view text) const {
  return has_key(text) || (own_.is_random_digits != 0 && has_digits_with_hash(text, own_.hash));
}

void KeyFinder::add(std::string_view bytes) {
  tail_ += bytes.substr(0, kKeyLength);
  has_found_ = has_found_ || is_in(tail_) || (bytes.size() > kKeyLength && is_in(bytes));
  tail_ = std::string(end_of(bytes.size() > kKeyLength ? bytes : tail_));
}

}  // namespace simclock
