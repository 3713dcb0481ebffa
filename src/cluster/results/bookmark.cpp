#include "cluster/results/bookmark.h"

#include <algorithm>
#include <atomic>

#include "base/anchored.h"
#include "base/compression.h"
#include "base/parallel.h"
#include "base/serialize.h"
#include "cluster/store/disk.h"
#include "cluster/store/sealed.h"
#include "records/store/folder_tree.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kKind = "SCBOOKM\n";
constexpr size_t kFilesAtOnce = 8;
// Each syncs the output of every guest that has printed since the last.
constexpr int kRestPerBookmark = 10;
// The clerks sync them with each checkpoint. It is enough for tens of thousands of files.
constexpr size_t kMostPackedBytes = 1 << 20;

}  // namespace

records::FileStarts Bookmark::files() const {
  records::FileStarts all = writer.files;
  for (const auto& [log, added] : logs) {
    all[FolderLogs::path_of_outline(log)] = added.outline;
  }
  return all;
}

fs::path Bookmarker::path() const { return records::records_folder(results_.path()) / "bookmark"; }

std::optional<Bookmark> Bookmarker::load() {
  const std::string file = read_if_there(path());
  const auto opened = unseal(kKind, file);
  if (!opened) {
    return std::nullopt;
  }
  auto bookmark = decode<Bookmark>(std::string(opened->payload));
  const records::FileStarts by_name = bookmark.files();
  const std::vector files(by_name.begin(), by_name.end());
  std::atomic<bool> is_intact = true;
  in_parallel(files.size(), kFilesAtOnce, [&](size_t item, size_t) {
    const auto& [name, start] = files[item];
    if (is_intact && !start.is_in(results_.path() / name)) {
      is_intact = false;
    }
  });
  return is_intact ? std::optional(std::move(bookmark)) : std::nullopt;
}

void Bookmarker::note(uint32_t epoch, const LoggedSightings& logged) {
  const std::scoped_lock lock(mutex_);
  const std::pair given(logged.interval, logged.host);
  for (const auto& [kind, file, answer] : logged.sightings) {
    auto& first = first_given_.try_emplace({epoch, kind, file, answer}, given).first->second;
    first = std::min(first, given);
  }
}

// Up to `reach`, each binds the run for ever or never, so its epoch no longer matters.
void Bookmarker::settle_sightings(Instant reach, const BindingUntil& binding_until) {
  for (auto each = first_given_.lower_bound({1, {}, {}, {}}); each != first_given_.end();) {
    const auto given = each->second;
    if (const auto entry = each++; given.first <= reach) {
      auto node = first_given_.extract(entry);
      if (given.first < binding_until(std::exchange(std::get<0>(node.key()), 0))) {
        auto& first = first_given_.insert(std::move(node)).position->second;
        first = std::min(first, given);
      }
    }
  }
}

std::vector<LoggedSightings> Bookmarker::sightings_before(Instant until, const BindingUntil& binding_until) const {
  std::vector<LoggedSightings> binding;
  for (const auto& [key, given] : first_given_) {
    const auto& [epoch, kind, file, answer] = key;
    const auto is_settled_sooner = [&, &key = key, &given = given] {
      Answer settled = key;
      std::get<0>(settled) = 0;
      return first_given_.contains(settled) && first_given_.at(settled) <= given;
    };
    if (epoch == 0 || (given.first < until && !is_settled_sooner() && given.first < binding_until(epoch))) {
      binding.push_back({given.second, {{kind, file, answer}}, given.first});
    }
  }
  // Only the first few thousand are told to workers.
  std::ranges::stable_sort(binding, {}, &LoggedSightings::interval);
  return binding;
}

std::optional<std::string> Bookmarker::pack_sightings(Instant checkpoint, Instant final_until,
                                                      const BindingUntil& binding_until) {
  const std::scoped_lock lock(mutex_);
  settle_sightings(final_until - 1ns, binding_until);
  std::string packed = has_too_many_to_pack_ ? "" : compress(encode(sightings_before(checkpoint, binding_until)));
  has_too_many_to_pack_ |= packed.size() > kMostPackedBytes;
  return has_too_many_to_pack_ ? std::nullopt : std::optional(std::move(packed));
}

std::vector<LoggedSightings> Bookmarker::unpack_sightings(const std::string& packed) {
  return decode<std::vector<LoggedSightings>>(decompress(packed));
}

void Bookmarker::advance(Instant final_until, const BindingUntil& binding_until,
                         const std::function<Bookmark()>& draft) {
  const WallTime began = WallClock::now();
  if (final_until <= (draft_ ? draft_->reach : kStart) || began < rests_until_) {
    return;
  }
  if (!draft_) {
    draft_ = draft();
    return;
  }
  {
    const std::scoped_lock lock(mutex_);
    settle_sightings(draft_->reach, binding_until);
    draft_->sightings = sightings_before(kStart, binding_until);
  }
  store(*draft_);
  draft_.reset();
  rests_until_ = began + kRestPerBookmark * (WallClock::now() - began);
}

void Bookmarker::store(const Bookmark& bookmark) {
  records::FileStarts files = bookmark.files();
  std::vector<fs::path> grown;
  for (const auto& [name, start] : files) {
    if (synced_[name] != start) {
      grown.push_back(results_.path() / name);
    }
  }
  // A failure here is told only once, and the files are results.
  records::sync_all(grown);
  synced_ = std::move(files);
  try {
    write_file_durably(path(), as_view(seal(kKind, encode(bookmark))));
  } catch (const std::system_error&) {
    // The last one stands. Whatever is needed of a failing disk reports it.
  }
}

void Bookmarker::remove() { anchored::remove(path()); }

}  // namespace simclock::cluster
