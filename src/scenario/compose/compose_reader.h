#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "scenario/document/document.h"
#include "scenario/load.h"

namespace simclock::scenario::compose {

// It has `services` or `include`, and no `guests`.
bool is_compose_file(const std::string& text, const std::filesystem::path& file);

// A Compose file in our own language. Whatever is wrong with that is blamed on the Compose file's own line and key.
class Translation {
 public:
  // Throws InputError.
  Translation(const std::string& text, const std::filesystem::path& file, const Overrides& overrides);

  [[nodiscard]] const Document& native() const { return *native_; }
  [[nodiscard]] const std::vector<std::string>& warnings() const { return warnings_; }

 private:
  std::optional<Document> written_;
  std::optional<Document> native_;  // It points into the other.
  std::vector<std::string> warnings_;
};

}  // namespace simclock::scenario::compose
