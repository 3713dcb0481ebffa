#include "scenario/compose/key_rules.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cctype>
#include <cmath>

namespace simclock::scenario::compose {
namespace {

// As in `privileged: false` or `devices: []`.
bool asks_for_nothing(const DocumentNode& value) {
  return value.children.empty() &&
         (value.kind != DocumentNode::Kind::kScalar || value.text.empty() || boost::iequals(value.text, "false"));
}

// From below the name of its service, network or volume.
std::string short_path(const DocumentNode& node) {
  std::vector<std::string_view> keys;
  for (const DocumentNode* step = &node; step->parent != nullptr; step = step->parent) {
    if (!step->key.empty()) {
      keys.insert(keys.begin(), step->key);
    }
  }
  if (keys.size() > 2) {
    keys[1] = "*";
    keys.erase(keys.begin(), keys.begin() + (keys[0] == "services" ? 2 : 0));
  }
  return fmt::format("{}", fmt::join(keys, "."));
}

}  // namespace

void KeyRules::sort(const Field& map, const Fates& fates) {
  for (const Field& entry : map.entries()) {
    const std::string& key = entry.key();
    const auto is_among = [&](Keys keys) { return std::ranges::count(keys, key) > 0; };
    const auto* const refusal = std::ranges::find(fates.refused, key, &Refusal::key);
    if (is_among(fates.read)) {
      continue;
    }
    if (refusal != fates.refused.end()) {
      if (!asks_for_nothing(entry.node())) {
        entry.fail(refusal->reason);
      }
    } else if (is_among(fates.ignored)) {
      ignore(entry);
    } else if (is_among(fates.inert) || (key.starts_with("x-") && !boost::istarts_with(key, "x-simc"))) {
      entry.node().is_overridden = true;
    } else if (key == "x-simclock") {
      entry.fail("this key belongs at the top of the file, or directly under a service");
    } else {
      std::vector<std::string_view> known(fates.read);
      known.insert(known.end(), fates.inert);
      known.insert(known.end(), fates.ignored);
      entry.fail(unknown_name("key", key, known));
    }
  }
}

void KeyRules::ignore(const Field& entry) {
  if (!asks_for_nothing(entry.node())) {
    entry.node().is_overridden = true;
    ignored_.insert(short_path(entry.node()));
  }
}

std::vector<std::string> KeyRules::warnings(const Field& root) const {
  std::vector<std::string> all = warnings_;
  if (!ignored_.empty()) {
    all.push_back(root.located(fmt::format("these Compose keys have no effect: {}", fmt::join(ignored_, ", "))));
  }
  return all;
}

uint64_t parse_size(const std::string& text) {
  static const RE2 kSize(R"((?i)(\d+\.?\d*|\.\d+) ?(?:([kmgtp])i?)?b?)");
  constexpr int kBitsOfAStep = 10;
  double number = 0;
  std::string prefix;
  const bool matches = RE2::FullMatch(text, kSize, &number, &prefix);
  const size_t steps = prefix.empty() ? 0 : std::string_view(" kmgtp").find(static_cast<char>(std::tolower(prefix[0])));
  number = std::ldexp(number, kBitsOfAStep * static_cast<int>(steps));
  if (!matches || number > 0x1p60) {
    throw InputError(fmt::format("'{}' is not a size such as 512m or 1.5g", text));
  }
  return static_cast<uint64_t>(number);
}

}  // namespace simclock::scenario::compose
