#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace simclock::scenario {

// The names that {{...}} may use at some place in a scenario.
class Scope {
 public:
  Scope() = default;
  explicit Scope(const Scope* outer) : outer_(outer) {}
  // For copy number `index` of something that has a `count`. `outer` must outlive it.
  Scope(const Scope* outer, int64_t index, int64_t count);

  void define(const std::string& name, std::string value) { values_[name] = std::move(value); }
  [[nodiscard]] const std::string* find(std::string_view name) const;
  [[nodiscard]] std::vector<std::string_view> names() const;

  // Replaces each {{...}} by its value. Throws InputError.
  [[nodiscard]] std::string expand(std::string_view text) const;

 private:
  const Scope* outer_ = nullptr;
  std::map<std::string, std::string, std::less<>> values_;
};

}  // namespace simclock::scenario
