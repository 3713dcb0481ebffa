#include "records/analysis/kept_outcome.h"

#include "records/store/json_file.h"

namespace simclock::records {
namespace {

std::filesystem::path path_in(const std::filesystem::path& results) { return records_folder(results) / "outcome.json"; }

}  // namespace

void keep_outcome(const std::filesystem::path& results, const std::string& summary_text) {
  const Json summary = Json::parse(summary_text);
  write_json_file(path_in(results), {{"status", summary.at("status")}, {"tcp", summary.at("tcp")}}, write_file_durably);
}

std::optional<std::string> find_other_outcome(const std::filesystem::path& results) {
  if (!std::filesystem::exists(path_in(results))) {
    return std::nullopt;
  }
  Json kept = read_json_file(path_in(results), std::nullopt, [](const Json& json) { return json; });
  Json claimed = Json::parse(read_file(results / "summary.json"));
  const auto difference = [&](const char* key) {
    return fmt::format("{} is {}, but the records give {}", key, claimed[key].dump(), kept[key].dump());
  };
  // A run may still fail after its guests have ended well, as when its results cannot be synced.
  if (claimed["status"] == "completed" && kept["status"] != "completed") {
    return difference("status");
  }
  return claimed["ended"] == true && claimed["tcp"] != kept["tcp"] ? std::optional(difference("tcp")) : std::nullopt;
}

}  // namespace simclock::records
