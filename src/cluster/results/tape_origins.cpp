#include "cluster/results/tape_origins.h"

#include "records/store/json_file.h"
#include "records/store/manifest.h"

namespace simclock::cluster {
namespace {

std::string epoch_name_in(const StoredFile& log) {
  const std::string name = std::filesystem::path(log.name).filename();
  return name.substr(0, name.rfind('-'));
}

std::string checksum_of(const std::map<uint32_t, std::string>& names) {
  return fmt::format("{:016x}", hash64(as_view(records::Json(names).dump())));
}

}  // namespace

TapeOrigins::TapeOrigins(const std::filesystem::path& results) : results_(results) {
  try {
    names_ = records::read_json_file(file(), std::nullopt, [](const records::Json& json) {
      auto names = json.at("epochs").get<std::map<uint32_t, std::string>>();
      // Releases up to 0.3.0 wrote none.
      records::require(json.value("checksum", checksum_of(names)) == checksum_of(names), "its checksum is wrong");
      return names;
    });
  } catch (const records::DamagedRecords&) {
    // Each tape's chain of checksums still refuses another's segments.
  }
}

std::filesystem::path TapeOrigins::file() const { return records::records_folder(results_.path()) / "origins.json"; }

bool TapeOrigins::agree_with(uint32_t epoch, const StoredFile& log) const {
  const auto known = names_.find(epoch);
  return known == names_.end() || known->second == epoch_name_in(log);
}

bool TapeOrigins::all_precede(const Ledger& ledger) const {
  std::set<std::string> lineage{ledger.version.epoch.name()};
  for (const Version& ancestor : ledger.ancestors) {
    lineage.insert(ancestor.epoch.name());
  }
  return !names_.empty() &&
         std::ranges::all_of(names_, [&](const auto& each) { return lineage.contains(each.second); });
}

void TapeOrigins::note(uint32_t epoch, const StoredFile& log) {
  if (const std::string name = epoch_name_in(log); std::exchange(names_[epoch], name) != name) {
    save();
  }
}

void TapeOrigins::forget_after(uint32_t epoch) {
  names_.erase(names_.upper_bound(epoch), names_.end());
  save();
}

void TapeOrigins::save() const {
  records::write_json_file(file(), {{"epochs", names_}, {"checksum", checksum_of(names_)}}, write_file_durably);
}

}  // namespace simclock::cluster
