#include "records/store/file_choice.h"

#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <unordered_map>

#include "base/hash.h"
#include "guest/core_folder.h"

namespace simclock::records {
namespace {

std::vector<std::string> parts_of_path(std::string_view path) {
  std::vector<std::string> parts;
  boost::split(parts, path, [](char letter) { return letter == '/'; });
  std::erase_if(parts, [](const std::string& part) { return part.empty() || part == "."; });
  return parts;
}

// A failure's backtrace is taken from one, and `core_at` asks for the other.
bool is_of_core_folder(const LeftFile& file) {
  return file.path.starts_with(guest::kCrashFolderPrefix) || file.path.starts_with(guest::kSnapshotFolderPrefix);
}

bool is_asked_for(const std::vector<std::string>& patterns, const LeftFile& file) {
  return is_of_core_folder(file) || std::ranges::any_of(patterns, [&](const std::string& pattern) {
           return matches_path(pattern.find('/') == std::string::npos ? "**/" + pattern : pattern, file.path);
         });
}

// The paths of a deep tree would fill our memory.
uint64_t key_of_folder(GuestId guest, std::string_view path) { return hash64(as_view(path), mix64(guest)); }

bool matches_parts(std::string_view pattern, std::string_view path, bool also_as_written) {
  const std::vector<std::string> wanted = parts_of_path(pattern);
  const std::vector<std::string> names = parts_of_path(path);
  // After a mismatch, the last ** takes one more name.
  std::optional<std::pair<size_t, size_t>> fallback;
  for (size_t part = 0, name = 0; part < wanted.size();) {
    if (wanted[part] == "**") {
      fallback = {++part, name};
    } else if (name < names.size() && ((also_as_written && wanted[part] == names[name]) ||
                                       fnmatch(wanted[part].c_str(), names[name].c_str(), 0) == 0)) {
      ++part;
      ++name;
    } else if (fallback && ++fallback->second < names.size()) {
      std::tie(part, name) = *fallback;
    } else {
      return false;
    }
  }
  return true;
}

// Releases up to 0.14.0 recorded equal contents once, with the first file that had them. If that one is not wanted, a
// wanted one takes its place.
class EarlierContents {
 public:
  // Returns whether the file must wait for `replay`.
  bool puts_off(const LeftFile& file, bool is_wanted) {
    if (S_ISREG(file.mode) && file.contents == LeftFile::Contents::kInRecords) {
      holders_.try_emplace(file.id, Holder{{file.guest, file.path}}).first->second.is_given |= is_wanted;
    }
    const auto holder = holders_.find(file.id);
    if (!is_wanted || file.contents != LeftFile::Contents::kAsEarlier || holder == holders_.end() ||
        holder->second.is_given) {
      return false;
    }
    waiting_[holder->second.place].push_back(file);
    return true;
  }

  void replay(const FileChoice& choice, const OnLeftFile& on_file, const OnRecordedContents& on_contents) {
    if (waiting_.empty()) {
      return;
    }
    choice.replay(
        [&](const LeftFile& holder, Chosen) {
          if (auto heirs = waiting_.extract({holder.guest, holder.path})) {
            heirs.mapped().front().contents = LeftFile::Contents::kInRecords;
            std::ranges::for_each(heirs.mapped(), on_file);
          }
        },
        [&](const LeftFile& holder, uint64_t offset, ByteView bytes) {
          if (const auto heirs = waiting_.find({holder.guest, holder.path}); heirs != waiting_.end() && on_contents) {
            on_contents(heirs->second.front(), offset, bytes);
          }
        });
  }

 private:
  using Place = std::pair<GuestId, std::string>;
  struct Holder {
    Place place;
    bool is_given = false;
  };

  std::map<ContentId, Holder> holders_;
  std::map<Place, std::vector<LeftFile>> waiting_;  // By their holder.
};

}  // namespace

bool matches_path(std::string_view pattern, std::string_view path) { return matches_parts(pattern, path, false); }

bool names_path(std::string_view pattern, std::string_view path) { return matches_parts(pattern, path, true); }

FileChoice::FileChoice(std::filesystem::path results, const RecordsManifest& manifest,
                       std::vector<scenario::Keep> keeps, uint64_t most_bytes)
    : results_(std::move(results)), manifest_(manifest), keeps_(std::move(keeps)) {
  std::map<Rank, uint64_t> counts;
  replay_files(results_, manifest_, keeps_.size(), [&](const LeftFile& file) {
    if (competes(file)) {
      ++counts[{file.id.size, file.guest}];
    }
  });
  for (const auto& [rank, count] : counts) {
    if (const uint64_t fitting = most_bytes / rank.first; fitting < count) {
      least_left_out_ = rank;
      copied_of_that_rank_ = fitting;
      return;
    }
    most_bytes -= count * rank.first;
  }
}

bool FileChoice::competes(const LeftFile& file) const {
  return !keeps_[file.guest] && file.contents == LeftFile::Contents::kOnHosts && file.id.size > 0 &&
         !is_of_core_folder(file);
}

void FileChoice::replay(const std::function<void(const LeftFile&, Chosen)>& on_file,
                        const OnRecordedContents& on_contents) const {
  uint64_t seen_of_that_rank = 0;
  const auto choose = [&](const LeftFile& file) {
    if (const scenario::Keep& keep = keeps_[file.guest]) {
      return is_asked_for(*keep, file) ? Chosen::kCopied : Chosen::kLeftByKeep;
    }
    const Rank rank{file.id.size, file.guest};
    const bool fits = !least_left_out_ || !competes(file) || rank < *least_left_out_ ||
                      (rank == *least_left_out_ && ++seen_of_that_rank <= copied_of_that_rank_);
    return fits ? Chosen::kCopied : Chosen::kLeftByDefault;
  };
  replay_files(
      results_, manifest_, keeps_.size(), [&](const LeftFile& file) { on_file(file, choose(file)); }, on_contents);
}

void FileChoice::replay_some(const std::function<bool(const LeftFile&, Chosen)>& wants, const OnLeftFile& on_file,
                             const OnRecordedContents& on_contents) const {
  std::unordered_map<uint64_t, uint32_t> withheld_modes;
  const auto give_folders_of = [&](const LeftFile& file) {
    std::vector<std::pair<size_t, uint32_t>> folders;  // From the innermost. Those around a given one are given.
    for (size_t end = file.path.rfind('/'); end != std::string::npos; end = file.path.rfind('/', end - 1)) {
      const auto withheld =
          withheld_modes.extract(key_of_folder(file.guest, std::string_view(file.path).substr(0, end)));
      if (!withheld) {
        break;
      }
      folders.emplace_back(end, withheld.mapped());
    }
    for (; !folders.empty(); folders.pop_back()) {
      on_file({file.guest, file.path.substr(0, folders.back().first), folders.back().second});
    }
  };
  EarlierContents earlier;
  replay(
      [&](const LeftFile& file, Chosen chosen) {
        const bool is_wanted = wants(file, chosen);
        const bool is_put_off = earlier.puts_off(file, is_wanted);
        if (is_wanted) {
          give_folders_of(file);
          is_put_off ? void() : on_file(file);
        } else if (S_ISDIR(file.mode)) {
          withheld_modes[key_of_folder(file.guest, file.path)] = file.mode;
        }
      },
      on_contents);
  earlier.replay(*this, on_file, on_contents);
}

void FileChoice::replay_copied(const OnLeftFile& on_file, const OnRecordedContents& on_contents) const {
  replay_some([](const LeftFile&, Chosen chosen) { return chosen == Chosen::kCopied; }, on_file, on_contents);
}

std::vector<scenario::Keep> keeps_of(const scenario::Scenario& scenario) {
  std::vector<scenario::Keep> keeps;
  std::ranges::transform(scenario.guests, std::back_inserter(keeps), &scenario::Guest::keep);
  return keeps;
}

std::map<GuestId, LeftOut> find_left_out(const FileChoice& choice) {
  constexpr size_t kMostNamed = 5;
  std::map<GuestId, LeftOut> by_guest;
  if (choice.copies_all_by_default()) {
    return by_guest;
  }
  choice.replay([&](const LeftFile& file, Chosen chosen) {
    if (chosen == Chosen::kLeftByDefault) {
      auto& [files, bytes, largest] = by_guest[file.guest];
      ++files;
      bytes += file.id.size;
      const auto is_smaller = [&](const auto& other) { return other.second < file.id.size; };
      largest.emplace(std::ranges::find_if(largest, is_smaller), file.path, file.id.size);
      largest.resize(std::min(largest.size(), kMostNamed));
    }
  });
  return by_guest;
}

}  // namespace simclock::records
