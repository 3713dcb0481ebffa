#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

namespace simclock::scenario::compose {

using Values = std::map<std::string, std::string, std::less<>>;

// What ${NAME} means in a Compose file. A name has the first value that it gets: from `given`, from this process's
// environment, or from the files that were added.
class Variables {
 public:
  // What was asked for, by any copy.
  struct Log {
    std::set<std::string> sought;
    std::set<std::string> blank;  // Unset, and used with no default.
  };

  Variables(Values given, Log& log) : given_(std::move(given)), log_(&log) {}

  void add(const Values& values) { added_.insert(values.begin(), values.end()); }
  [[nodiscard]] std::optional<std::string> find(const std::string& name) const;

  // Replaces $NAME, ${NAME}, ${NAME:-default} and its like, and $$. `last_resort` has more names. Throws InputError.
  [[nodiscard]] std::string interpolate(std::string_view text, const Values& last_resort = {}) const;

 private:
  friend class Interpolation;

  Values given_;
  Values added_;
  Log* log_;
};

}  // namespace simclock::scenario::compose
