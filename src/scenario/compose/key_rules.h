#pragma once

#include <initializer_list>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/document/field.h"

namespace simclock::scenario::compose {

// Gives each key of a Compose file one of four fates, so that none is dropped in silence.
class KeyRules {
 public:
  using Keys = std::initializer_list<std::string_view>;
  struct Refusal {
    std::string_view key;
    std::string_view reason;
  };
  struct Fates {
    Keys read;
    Keys inert;    // No program could tell whether they are there.
    Keys ignored;  // A program could, so a warning names them.
    std::initializer_list<Refusal> refused;
  };

  // Any other key is an error, unless it starts with x-.
  void sort(const Field& map, const Fates& fates);
  void ignore(const Field& entry);
  void warn(const Field& place, std::string_view text) { warnings_.push_back(place.located(text)); }

  [[nodiscard]] std::vector<std::string> warnings(const Field& root) const;

 private:
  std::set<std::string> ignored_;
  std::vector<std::string> warnings_;
};

// Compose's sizes count in powers of 1024, as in 512m or 1.5GB. Throws InputError.
uint64_t parse_size(const std::string& text);

}  // namespace simclock::scenario::compose
