#include "scenario/rack_name.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <initializer_list>

#include "base/error.h"
#include "base/utf8.h"

namespace simclock::scenario {
namespace {

using boost::locale::conv::utf_to_utf;

bool is_in(char32_t letter, std::initializer_list<std::pair<char32_t, char32_t>> ranges) {
  return std::ranges::any_of(ranges,
                             [&](const auto& range) { return range.first <= letter && letter <= range.second; });
}

bool is_control(char32_t letter) { return is_in(letter, {{0x0, 0x1f}, {0x7f, 0x9f}}); }

// It takes all of Unicode's tables to tell which letter one of these makes with the last.
bool is_loose_accent(char32_t letter) { return is_in(letter, {{0x300, 0x36f}, {0x3099, 0x309a}}); }

bool is_blank(char32_t letter) {
  return is_in(letter, {{0x2000, 0x200a}, {0x2028, 0x2029}}) ||
         std::u32string_view(U" \u00a0\u1680\u202f\u205f\u2800\u3000\u3164\uffa0").find(letter) != std::u32string::npos;
}

bool has_no_shape(char32_t letter) {
  return is_in(letter, {{0xad, 0xad},
                        {0x61c, 0x61c},
                        {0x115f, 0x1160},
                        {0x17b4, 0x17b5},
                        {0x180b, 0x180f},
                        {0x200b, 0x200f},
                        {0x202a, 0x202e},
                        {0x2060, 0x206f},
                        {0xfe00, 0xfe0f},
                        {0xfeff, 0xfeff},
                        {0xfff0, 0xfffb},
                        {0x1bca0, 0x1bca3},
                        {0x1d173, 0x1d17a},
                        {0xe0000, 0xe0fff}});
}

// The ASCII that it looks like, or else itself.
std::u32string plain_form_of(char32_t letter) {
  static constexpr std::pair<std::u32string_view, std::u32string_view> kTwins[] = {
      {U"АВЕЅІЈКМНОРСТУХасеһіјорѕху", U"ABESIJKMHOPCTYXacehijopsxy"},  // Cyrillic.
      {U"ΑΒΕΖΗΙΚΜΝΟΡΤΥΧνο", U"ABEZHIKMNOPTYXvo"},                      // Greek.
      {U"‐‑‒–—―−‘’‛′“”‟″⁄․", U"-------''''\"\"\"\"/."},
      {U"﹐﹒﹔﹕﹖﹗﹘﹙﹚﹛﹜﹟﹠﹡﹢﹣﹤﹥﹦﹨﹩﹪﹫", U",.;:?!-(){}#&*+-<>=\\$%@"}};
  static_assert(std::ranges::all_of(kTwins, [](const auto& each) { return each.first.size() == each.second.size(); }));
  static constexpr std::u32string_view kLigatures[] = {U"ff", U"fi", U"fl", U"ffi", U"ffl", U"st", U"st"};
  for (const auto& [others, plain] : kTwins) {
    if (const size_t at = others.find(letter); at != std::u32string::npos) {
      return {plain[at]};
    }
  }
  if (is_in(letter, {{U'ﬀ', U'ﬆ'}})) {
    return std::u32string(kLigatures[letter - U'ﬀ']);
  }
  return {is_in(letter, {{U'！', U'～'}}) ? static_cast<char32_t>(letter - U'！' + U'!') : letter};
}

}  // namespace

std::string parse_rack_name(std::string_view text) {
  constexpr size_t kLongest = 255;
  std::string shown = rewritten(
      text, [](char32_t letter) { return !is_control(letter) && !is_loose_accent(letter); },
      [](uint8_t byte) { return fmt::format("\\x{:02x}", byte); });
  if (shown != text || text.size() > kLongest || text.starts_with(' ') || text.ends_with(' ') ||
      (!text.empty() && looks_of_rack(text).empty())) {
    throw InputError(fmt::format(
        "a name has at most {} bytes, something visible, no control characters, no accents apart from their letters, "
        "and no space at either end, so '{}' cannot name a rack",
        kLongest, shown));
  }
  return shown;
}

std::string looks_of_rack(std::string_view name) {
  std::u32string looks;
  bool follows_blank = false;
  for (const char32_t letter : utf_to_utf<char32_t>(name.begin(), name.end())) {
    if (is_blank(letter)) {
      follows_blank = !looks.empty();
    } else if (!has_no_shape(letter)) {
      looks += (std::exchange(follows_blank, false) ? U" " : U"") + plain_form_of(letter);
    }
  }
  return utf_to_utf<char>(looks);
}

}  // namespace simclock::scenario
