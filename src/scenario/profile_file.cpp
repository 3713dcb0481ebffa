#include "scenario/profile_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/document/document.h"
#include "scenario/document/input_file.h"
#include "scenario/units.h"

namespace simclock::scenario {
namespace {

// Bounds that no real machine is near. They keep a price times its count within 64 bits.
constexpr Duration kDearestPrice = 100ms;
constexpr Duration kDearestSmallPrice = 1us;

Duration limit_of(Price price) {
  const bool small = price == &Profile::cycle || price == &Profile::byte_copied || price == &Profile::cold_byte_copied;
  return small ? kDearestSmallPrice : kDearestPrice;
}

// A loop of these must let time pass.
Picoseconds floor_of(Price price) {
  if (price == &Profile::cycle) {
    return Picoseconds{1};
  }
  return price == &Profile::call || price == &Profile::clock_read ? 1ns : 0ns;
}

std::string format_price(Picoseconds price) {
  return fmt::format("{}ns", std::chrono::duration<double, std::nano>(price).count());
}

}  // namespace

Profile parse_profile(const std::string& text, const std::filesystem::path& file) {
  const Document document(text, file);
  const Field root = document.root();
  std::array<std::string_view, kPrices.size()> keys;
  std::ranges::transform(kPrices, keys.begin(), &PriceEntry::key);
  root.allow_keys(keys);
  Profile profile;
  for (const auto& [key, price, meaning] : kPrices) {
    root.read(key, profile.*price, parse_picoseconds);
    if (profile.*price < floor_of(price) || profile.*price > limit_of(price)) {
      root.require(key).fail(fmt::format("this price must be from {} to {}", format_price(floor_of(price)),
                                         format_duration(limit_of(price))));
    }
  }
  return profile;
}

std::string format_profile(const Profile& profile) {
  std::string text;
  for (const auto& [key, price, meaning] : kPrices) {
    text += fmt::format("{:<29} # {}\n", fmt::format("{}: {}", key, format_price(profile.*price)), meaning);
  }
  return text;
}

uint32_t ProfileFiles::add(const std::string& written) {
  if (!places_.contains(written)) {
    const std::filesystem::path file = path_beside(scenario_file_, written);
    profiles_.push_back(parse_profile(read_input_file(file), file));
    places_[written] = profiles_.size() - 1;
  }
  return places_[written];
}

}  // namespace simclock::scenario
