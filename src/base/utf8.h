#pragma once

#include <boost/locale/utf.hpp>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace simclock {

// Replaces each byte that begins no character of UTF-8, or one that `keeps` turns down.
template <class Keeps, class Replace>
std::string rewritten(std::string_view text, Keeps keeps, Replace replace) {
  using Utf8 = boost::locale::utf::utf_traits<char>;
  std::string result;
  const char* kept_from = text.begin();
  for (const char* at = text.begin(); at != text.end();) {
    const char* next = at;
    if (const auto letter = Utf8::decode(next, text.end());
        boost::locale::utf::is_valid_codepoint(letter) && keeps(letter)) {
      at = next;
    } else {
      result.append(kept_from, at);
      result += replace(static_cast<uint8_t>(*at++));
      kept_from = at;
    }
  }
  result.append(kept_from, text.end());
  return result;
}

// With U+FFFD for each byte that is no part of a character.
inline std::string valid_utf8(std::string_view text) {
  return rewritten(
      text, [](uint32_t) { return true; }, [](uint8_t) { return "\uFFFD"; });
}

}  // namespace simclock
