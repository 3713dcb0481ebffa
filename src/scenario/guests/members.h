#pragma once

#include <map>

#include "scenario/document/field.h"

namespace simclock::scenario {

// A group's `members`: the guests that have settings of their own.
class Members {
 public:
  Members(const Field& group, int64_t count);

  // The group's entry, with that guest's own settings laid over it.
  [[nodiscard]] Field settings_of(int64_t index) const;
  [[nodiscard]] bool has_own(int64_t index, std::string_view key) const;

 private:
  Field group_;
  std::map<int64_t, DocumentNode> merged_;
};

}  // namespace simclock::scenario
