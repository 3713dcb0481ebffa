#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace simclock::cli {

// A row for each run of a study, from its summary.json.
class StudyTable {
 public:
  // Returns the run's status.
  std::string add(uint64_t seed, const std::filesystem::path& results);

  // Both are in order of seed.
  [[nodiscard]] std::string aligned() const;
  [[nodiscard]] std::string csv() const;

 private:
  using Row = std::vector<std::string>;

  [[nodiscard]] std::vector<Row> with_heading() const;

  std::vector<std::pair<uint64_t, Row>> rows_;
};

}  // namespace simclock::cli
