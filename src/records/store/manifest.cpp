#include "records/store/manifest.h"

#include <sys/stat.h>

#include <regex>

#include "base/anchored.h"
#include "base/error.h"
#include "records/store/json_file.h"
#include "records/store/unsummed_manifest.h"

namespace simclock::records {
namespace {

// As text, since many JSON readers keep only 53 bits of a number.
std::string hex(uint64_t value) { return fmt::format("{:016x}", value); }
uint64_t from_hex(const Json& text) { return std::stoull(text.get<std::string>(), nullptr, 16); }

// Of all but the two keys that say how to read it.
std::string checksum_of(Json json) {
  json.erase("checksum");
  json.erase("format");
  return hex(hash64(as_view(json.dump())));
}

RecordsManifest interpret(const Json& json) {
  const bool has_checksum = json.contains("checksum");
  require(!has_checksum || json.at("checksum") == checksum_of(json), "its checksum is wrong");
  RecordsManifest manifest{.saved_until = instant_from(json.at("saved_until_ns")),
                           .on_two_hosts_until = instant_from(json.value("on_two_hosts_until_ns", Json(0))),
                           .tracks_copies = json.value("tracks_copies", false),
                           .run_end = instant_from(json.at("end_ns")),
                           .complete = json.at("complete"),
                           .lag = json.at("lag"),
                           .run_checksum = from_hex(json.at("run_checksum")),
                           .network_checksum = from_hex(json.at("network_checksum")),
                           .had_checksum = has_checksum};
  if (json.contains("written_in")) {
    manifest.written_in = from_hex(json.at("written_in"));
  }
  require(manifest.lag >= 0 && manifest.lag < kNoInterval, "its lag is out of range");
  for (const Json& tape : json.at("tapes")) {
    const TapeId id{tape.at("epoch"), tape.at("shard")};
    require(!manifest.tapes.contains(id), "it lists a tape twice");
    TapeInfo& info = manifest.tapes[id];
    info = {tape.at("guests"), instant_from(tape.at("from_ns")), instant_from(tape.at("until_ns")), tape.at("bytes")};
    if (tape.contains("files_at")) {
      info.files_at = tape.at("files_at");
    }
    info.abridged_until = instant_from(tape.value("abridged_until_ns", Json(0)));
  }
  for (const Json& takeover : json.value("takeovers", Json::array())) {
    manifest.takeovers[takeover.at("epoch")] = instant_from(takeover.at("at_ns"));
  }
  return manifest;
}

}  // namespace

void TapeInfo::extend(const SegmentFile& segment, const std::vector<GuestId>& its_guests) {
  if (bytes == 0) {
    guests = its_guests;
    from = segment.header().from;
  }
  if (!files_at && segment.stored_size(kFiles) > 0) {
    files_at = bytes;
  }
  until = segment.header().until;
  abridged_until = segment.header().version == kAbridgedVersion ? until : abridged_until;
  bytes += segment.header().size;
}

Instant RecordsManifest::abandoned_from(uint64_t epoch) const {
  Instant earliest = kNever;
  for (auto later = takeovers.upper_bound(epoch); later != takeovers.end(); ++later) {
    earliest = std::min(earliest, later->second);
  }
  return earliest;
}

std::string TapeId::file_name() const { return fmt::format("e{}-w{}.tape", epoch, worker); }

std::optional<TapeId> TapeId::from_file_name(const std::string& name) {
  std::smatch parts;
  if (!std::regex_match(name, parts, std::regex(R"(e(\d{1,19})-w(\d{1,9})\.tape)"))) {
    return std::nullopt;
  }
  return TapeId{std::stoull(parts[1]), static_cast<uint32_t>(std::stoul(parts[2]))};
}

uint64_t inode_of_records(const std::filesystem::path& results) {
  struct stat status {};
  check_call(stat(anchored::Path(records_folder(results)).c_str(), &status),
             "cannot look at " + records_folder(results).string());
  return status.st_ino;
}

void write_manifest(const std::filesystem::path& results, const RecordsManifest& manifest, const FileWriter& write) {
  Json tapes = Json::array();
  for (const auto& [id, tape] : manifest.tapes) {
    tapes.push_back({{"epoch", id.epoch},
                     {"shard", id.worker},
                     {"guests", tape.guests},
                     {"from_ns", to_ns(tape.from)},
                     {"until_ns", to_ns(tape.until)},
                     {"bytes", tape.bytes}});
    if (tape.files_at) {
      tapes.back()["files_at"] = *tape.files_at;
    }
    if (tape.abridged_until > kStart) {
      tapes.back()["abridged_until_ns"] = to_ns(tape.abridged_until);
    }
  }
  Json takeovers = Json::array();
  for (const auto& [epoch, at] : manifest.takeovers) {
    takeovers.push_back({{"epoch", epoch}, {"at_ns", to_ns(at)}});
  }
  Json json{{"saved_until_ns", to_ns(manifest.saved_until)},
            {"on_two_hosts_until_ns", to_ns(manifest.on_two_hosts_until)},
            {"end_ns", to_ns(manifest.run_end)},
            {"complete", manifest.complete},
            {"lag", manifest.lag},
            {"run_checksum", hex(manifest.run_checksum)},
            {"network_checksum", hex(manifest.network_checksum)},
            {"tapes", std::move(tapes)},
            {"takeovers", std::move(takeovers)}};
  if (manifest.tracks_copies) {
    json["tracks_copies"] = true;
  }
  if (!manifest.complete) {
    json["written_in"] = hex(inode_of_records(results));
  }
  json["checksum"] = checksum_of(json);
  write_json_file(manifest_path(results), std::move(json), write);
}

RecordsManifest read_manifest(const std::filesystem::path& results) {
  if (!std::filesystem::exists(records_folder(results)) && !std::filesystem::exists(results / "summary.json")) {
    throw InputError(
        fmt::format("{} is not a results folder: it has no records/ and no summary.json", results.string()));
  }
  return read_json_file(manifest_path(results), std::nullopt, [&](const Json& json) {
    RecordsManifest manifest = interpret(json);
    if (!manifest.had_checksum) {
      require_agreement_with_tapes(results, manifest);
    }
    return manifest;
  });
}

}  // namespace simclock::records
