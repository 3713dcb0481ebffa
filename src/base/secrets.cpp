#include "base/secrets.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/hash.h"

namespace simclock {
namespace {

constexpr size_t kShortestToken = 20;
constexpr size_t kLongestToken = 256;
static_assert(kKeyPrefix.size() + kKeyDigits <= kLongestToken);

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

// Those of hexadecimal numbers, UUIDs and both kinds of base64.
bool is_of_a_token(char each) {
  return (each >= '0' && each <= '9') || (each >= 'a' && each <= 'z') || (each >= 'A' && each <= 'Z') || each == '+' ||
         each == '/' || each == '=' || each == '-' || each == '_';
}

// What someone typed has no digit, or repeats as all zeros do, or counts as an alphabet does.
bool looks_random(std::string_view secret) {
  size_t steps_of_counting = 0;
  for (size_t at = 1; at < secret.size(); ++at) {
    steps_of_counting += secret[at] == secret[at - 1] + 1 ? 1 : 0;
  }
  return secret.size() >= kShortestToken && secret.size() <= kLongestToken &&
         std::ranges::all_of(secret, is_of_a_token) && secret.find_first_of("0123456789") != std::string_view::npos &&
         steps_of_counting < secret.size() / 2 &&
         secret.find(secret.substr(0, secret.size() / 4), 1) == std::string_view::npos;
}

// Each try is read from its end, so that most bytes of most files are skipped.
bool has_token(std::string_view text, const SecretMark& token) {
  for (size_t start = 0, fits_until = 0; start + token.length <= text.size();) {
    const size_t known = std::exchange(fits_until, start + token.length);
    size_t first_fit = fits_until;
    while (first_fit > known && is_of_a_token(text[first_fit - 1])) {
      --first_fit;
    }
    if (first_fit > known) {
      start = first_fit;
    } else if (hash64(as_view(text.substr(start++, token.length))) == token.hash) {
      return true;
    }
  }
  return false;
}

std::string_view end_of(std::string_view text) {
  return text.substr(text.size() - std::min(text.size(), kLongestToken));
}

}  // namespace

SecretMark SecretMark::of(std::string_view secret) {
  const bool needs_search = looks_random(secret) && !has_key(secret);
  return {secret.size(), hash64(as_view(secret)), static_cast<uint64_t>(needs_search)};
}

bool SecretMark::begins_file(int descriptor) const {
  std::string start(length, '\0');
  start.resize(check_call(pread(descriptor, start.data(), length, 0), "cannot read"));
  return start.size() == length && of(start).hash == hash;
}

bool KeyFinder::is_in(std::string_view text) const {
  return has_key(text) || (own_.is_random_token != 0 && has_token(text, own_));
}

void KeyFinder::add(std::string_view bytes) {
  tail_ += bytes.substr(0, kLongestToken);
  has_found_ = has_found_ || is_in(tail_) || (bytes.size() > kLongestToken && is_in(bytes));
  tail_ = std::string(end_of(bytes.size() > kLongestToken ? bytes : tail_));
}

}  // namespace simclock
