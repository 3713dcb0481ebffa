#include "cluster/coordinator/gathering/sighting_comparison.h"

#include <dirent.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <stdexcept>

#include "base/bytes.h"
#include "base/hash.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;
using guest::Sighting;

constexpr size_t kMostFilesRead = 4096;
constexpr size_t kMostAnswersGiven = 4 * kMostFilesRead;
constexpr Duration kLongestLagOfALog = 3s;

[[noreturn]] void refuse(const std::string& file, HostId first, HostId second, std::string_view how) {
  throw std::runtime_error(
      first == second
          ? fmt::format("{} has changed on {} since guests first met it ({})", file, host_name(first), how)
          : fmt::format("{} differs between {} and {} ({})", file, host_name(first), host_name(second), how));
}

template <class T>
T unpack(std::string_view answer) {
  return answer.size() == sizeof(T) ? load<T>(as_view(answer).data()) : T{};
}

uint8_t type_in(std::string_view status) { return IFTODT(unpack<guest::HostFileStatus>(status).mode); }

std::string describe_status(std::string_view answer) {
  const auto status = unpack<guest::HostFileStatus>(answer);
  return status.error != 0 ? "missing" : fmt::format("mode {:o} and {} bytes", status.mode, status.size);
}

[[noreturn]] void refuse(const Sighting& second, std::string_view first, HostId first_host, HostId second_host) {
  std::string file = second.path;
  std::string how = "its contents";
  if (second.kind == Sighting::Kind::kStatus) {
    how = describe_status(first) + ", or " + describe_status(second.answer);
  } else if (second.kind == Sighting::Kind::kLink) {
    how = "where it leads";
  } else if (second.kind == Sighting::Kind::kTwins) {
    how = "which names are hard links of one file";
  } else if (first == Sighting::kClosed || second.answer == Sighting::kClosed) {
    how = "whether it may be read";
  } else if (second.kind == Sighting::Kind::kListing) {
    const auto ours = guest::listed_entries(first);
    const auto theirs = guest::listed_entries(second.answer);
    const auto [one, other] = std::ranges::mismatch(ours, theirs);
    const bool is_ours = other == theirs.end() || (one != ours.end() && one->substr(1) < other->substr(1));
    file = fs::path(file) / (is_ours ? *one : *other).substr(1);
    how = "whether it is there";
  }
  refuse(file, first_host, second_host, how);
}

Fingerprints::value_type question_and_hash(const Sighting& sighting) {
  return {guest::question_about(sighting.kind, sighting.path), hash64(as_view(sighting.answer))};
}

Fingerprints questions_answered_by(const Sighting& sighting) {
  Fingerprints answers{question_and_hash(sighting)};
  if (sighting.kind == Sighting::Kind::kStatus) {
    answers[OtherRuns::kTypeFound + sighting.path] = type_in(sighting.answer);
  } else if (sighting.kind == Sighting::Kind::kListing && sighting.answer != Sighting::kClosed) {
    const std::string prefix = OtherRuns::kTypeListed + (fs::path(sighting.path) / "").native();
    answers[prefix] = DT_DIR;
    for (const std::string_view entry : guest::listed_entries(sighting.answer)) {
      answers[prefix + std::string(entry.substr(1))] = static_cast<uint8_t>(entry.front());
    }
  }
  return answers;
}

Fingerprints seen_before(const std::map<std::string, std::pair<uint64_t, Instant>>& dated, Instant before) {
  Fingerprints found;
  for (const auto& [key, seen] : dated) {
    if (seen.second < before) {
      found.emplace(key, seen.first);
    }
  }
  return found;
}

}  // namespace

std::optional<std::string> find_disagreement(const Fingerprints& known, const Fingerprints& fresh) {
  const auto file_of = [](const std::string& question) { return question.size() > 1 ? question.substr(1) : "/"; };
  Fingerprints all = known;
  for (const auto& [question, answer] : fresh) {
    if (all.emplace(question, answer).first->second != answer) {
      return file_of(question);
    }
  }
  for (const auto& [question, type] : all) {
    const size_t name = question.rfind('/') + 1;
    if (!question.starts_with(OtherRuns::kTypeFound) || name == question.size()) {
      continue;
    }
    const std::string as_listed = OtherRuns::kTypeListed + question.substr(1);
    if (const auto listed = all.find(as_listed);
        listed != all.end() ? listed->second != type : type != DT_UNKNOWN && all.contains(as_listed.substr(0, name))) {
      return file_of(question);
    }
  }
  return std::nullopt;
}

void SightingComparison::add(HostId host, Instant interval, const std::vector<Sighting>& sightings) {
  const std::scoped_lock lock(mutex_);
  try {
    compare_with_other_runs(interval, sightings);
    compare(host, interval, sightings);
  } catch (const std::runtime_error&) {
    difference_ = std::current_exception();
    found_difference_.notify_all();
    throw;
  }
}

void SightingComparison::compare_with_other_runs(Instant interval, const std::vector<Sighting>& sightings) {
  Fingerprints fresh;
  for (const Sighting& sighting : sightings) {
    const bool is_new = !answers_[sighting.kind].contains(sighting.path);
    for (const auto& [question, answer] : questions_answered_by(sighting)) {
      if (is_new) {
        fresh[question] = answer;
      } else if (const auto known = unsettled_.find(question); known != unsettled_.end()) {
        known->second.second = std::min(known->second.second, interval);
      }
    }
  }
  if (!fresh.empty()) {
    others_.check(fresh);
  }
  for (const auto& [question, hash] : fresh) {
    unsettled_[question] = {hash, interval};
  }
}

void SightingComparison::settle(Instant before) {
  std::unique_lock lock(mutex_);
  if (const Fingerprints settled = seen_before(unsettled_, before); !settled.empty()) {
    lock.unlock();  // It may have to wait for another run.
    others_.enter(settled);
    lock.lock();
    std::erase_if(unsettled_, [&](const auto& each) { return settled.contains(each.first); });
  }
}

bool SightingComparison::has_unsettled(Instant before) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(unsettled_, [&](const auto& each) { return each.second.second < before; });
}

void SightingComparison::await_difference() const {
  std::unique_lock lock(mutex_);
  if (found_difference_.wait_for(lock, kLongestLagOfALog, [this] { return difference_ != nullptr; })) {
    std::rethrow_exception(difference_);
  }
}

void SightingComparison::compare(HostId host, Instant interval, const std::vector<Sighting>& sightings) {
  for (const Sighting& sighting : sightings) {
    const auto [first, is_new] = answers_[sighting.kind].try_emplace(sighting.path, First{host, sighting.answer});
    if (first->second.answer != sighting.answer) {
      refuse(sighting, first->second.answer, first->second.host, host);
    }
    if (const auto read = files_read_.find(sighting.path);
        read != files_read_.end() && sighting.kind == Sighting::Kind::kContents) {
      read->second.second = std::min(read->second.second, interval);
    }
    if (!is_new) {
      continue;
    }
    const bool is_checksum = sighting.kind == Sighting::Kind::kContents && sighting.answer != Sighting::kClosed;
    if (!is_checksum && answers_given_.size() < kMostAnswersGiven) {
      answers_given_.insert(question_and_hash(sighting));
    }
    if (sighting.kind == Sighting::Kind::kStatus) {
      check_against_listing(host, sighting);
    } else if (sighting.kind == Sighting::Kind::kListing && sighting.answer != Sighting::kClosed) {
      auto& types = types_in_folders_[sighting.path];
      for (const std::string_view entry : guest::listed_entries(first->second.answer)) {
        types[entry.substr(1)] = entry.front();
      }
      check_against_lookups(host, sighting);
    } else if (is_checksum && files_read_.size() < kMostFilesRead) {
      files_read_[sighting.path] = {unpack<uint64_t>(sighting.answer), interval};
    }
  }
}

void SightingComparison::check_against_listing(HostId host, const Sighting& status) {
  const fs::path path = status.path;
  const auto folder = types_in_folders_.find(path.parent_path().native());
  if (folder == types_in_folders_.end() || !path.has_filename()) {
    return;
  }
  const auto listed = folder->second.find(path.filename().native());
  if ((listed == folder->second.end() ? uint8_t{DT_UNKNOWN} : listed->second) != type_in(status.answer)) {
    refuse(status.path, answers_[Sighting::Kind::kListing][folder->first].host, host, "whether it is there");
  }
}

void SightingComparison::check_against_lookups(HostId host, const Sighting& listing) {
  const std::string prefix = fs::path(listing.path) / "";
  const auto& types = types_in_folders_[listing.path];
  const Answers& statuses = answers_[Sighting::Kind::kStatus];
  for (auto each = statuses.upper_bound(prefix); each != statuses.end() && each->first.starts_with(prefix); ++each) {
    const std::string_view name = std::string_view(each->first).substr(prefix.size());
    const auto listed = types.find(name);
    if (name.find('/') == std::string_view::npos &&
        (listed == types.end() ? uint8_t{DT_UNKNOWN} : listed->second) != type_in(each->second.answer)) {
      refuse(each->first, each->second.host, host, "whether it is there");
    }
  }
}

Fingerprints SightingComparison::files_read(Instant before) const {
  const std::scoped_lock lock(mutex_);
  return seen_before(files_read_, before);
}

Fingerprints SightingComparison::answers_given() const {
  const std::scoped_lock lock(mutex_);
  return answers_given_;
}

}  // namespace simclock::cluster
