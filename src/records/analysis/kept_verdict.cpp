#include "records/analysis/kept_verdict.h"

#include "records/store/json_file.h"

namespace simclock::records {
namespace {

std::filesystem::path path_in(const std::filesystem::path& results) { return records_folder(results) / "verdict.json"; }

Json member_of(const Json& object, const char* key) { return object.contains(key) ? object[key] : Json(); }

// Null while a command has yet to run.
Json verdict_in(const std::string& summary_text) {
  const Json summary = Json::parse(summary_text, nullptr, false);
  const Json checks = member_of(summary, "checks");
  Json passed;
  for (const auto& [name, check] : checks.items()) {
    if (check.contains("pending")) {
      return {};
    }
    passed[name] = member_of(check, "passed");
  }
  return {{"verdict", member_of(summary, "verdict")}, {"passed", passed}, {"format", kFormatVersion}};
}

}  // namespace

void keep_verdict(const std::filesystem::path& results, const std::string& summary_text) {
  write_json_file(path_in(results), verdict_in(summary_text), write_file_durably);
}

std::optional<std::string> find_other_verdict(const std::filesystem::path& results) {
  const Json claimed = verdict_in(read_file(results / "summary.json"));
  if (claimed.is_null() || (claimed["verdict"].is_null() && !std::filesystem::exists(path_in(results)))) {
    return std::nullopt;
  }
  const Json kept = read_json_file(path_in(results), std::nullopt, [](const Json& json) { return json; });
  if (kept == claimed) {
    return std::nullopt;
  }
  return fmt::format("the verdict is {}, but the records give {}", claimed.dump(), kept.dump());
}

}  // namespace simclock::records
