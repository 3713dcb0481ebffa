#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace simclock::cli {

std::filesystem::path folder_of_seed(const std::filesystem::path& study, uint64_t seed);

// A row for each run of a study, from its summary.json.
class StudyTable {
 public:
  StudyTable();

  // Returns the run's status. Throws InputError if another build of simclock made it.
  std::string add(uint64_t seed, const std::filesystem::path& results);
  // Adds the runs that an earlier command left in the study's folder.
  void add_earlier(const std::filesystem::path& study);

  // Both are in order of seed.
  [[nodiscard]] std::string aligned() const;
  [[nodiscard]] std::string csv() const;

 private:
  using Row = std::vector<std::string>;

  [[nodiscard]] std::vector<Row> with_heading() const;

  std::string build_;
  std::map<uint64_t, Row> rows_;
};

}  // namespace simclock::cli
