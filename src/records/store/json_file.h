#pragma once

// The versioned JSON files of records/. Include it from .cpp files only: it is slow to compile.

#include <fmt/format.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "records/format/segment_file.h"
#include "records/store/manifest.h"

namespace simclock::records {

using Json = nlohmann::json;

inline std::string compact_text(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

// Readers see the old file or the new one. Returns the checksum of the text.
inline uint64_t write_json_file(const std::filesystem::path& path, Json json, const FileWriter& write = replace_file) {
  json["format"] = kFormatVersion;
  const std::string text = compact_text(json) + "\n";
  write(path, as_view(text));
  return hash64(as_view(text));
}

// Returns what `interpret` makes of the file. If it is absent or wrong, that is DamagedRecords, with the file's name.
// A failure to read it says nothing about it, and is std::system_error.
template <class Interpret>
auto read_checked_text(const std::filesystem::path& path, std::optional<uint64_t> checksum, Interpret interpret) {
  try {
    const std::string text = read_file(path);
    require(!checksum || *checksum == hash64(as_view(text)), "its checksum is wrong");
    return interpret(text);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory && error.code() != std::errc::not_a_directory) {
      throw std::system_error(error.code(), "cannot read " + path.string());
    }
    throw DamagedRecords(fmt::format("{}: {}", path.string(), error.what()));
  } catch (const InputError&) {
    throw;
  } catch (const std::exception& error) {
    throw DamagedRecords(fmt::format("{}: {}", path.string(), error.what()));
  }
}

inline Json parse_versioned(const std::string& text) {
  Json json = Json::parse(text);
  require(json.at("format") == kFormatVersion, "its format is later than this release reads");
  return json;
}

template <class Interpret>
auto read_json_file(const std::filesystem::path& path, std::optional<uint64_t> checksum, Interpret interpret) {
  return read_checked_text(path, checksum, [&](const std::string& text) { return interpret(parse_versioned(text)); });
}

inline Instant instant_from(const Json& nanoseconds) { return checked_instant(kStart, nanoseconds.get<uint64_t>()); }
inline Duration duration_from(const Json& nanoseconds) { return instant_from(nanoseconds) - kStart; }

}  // namespace simclock::records
