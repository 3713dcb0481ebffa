#include "rootfs/import/flat_tree.h"

#include <fmt/format.h>
#include <linux/limits.h>
#include <sys/stat.h>

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "base/error.h"
#include "rootfs/import/image.h"

namespace simclock::rootfs {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kWhiteout = ".wh.";
constexpr std::string_view kOpaque = ".wh..wh..opq";
constexpr size_t kMostFiles = 5'000'000;
constexpr size_t kMostLevels = PATH_MAX / 2;
constexpr int kMostLinks = 40;
constexpr Entry kPlainFolder{.mode = S_IFDIR | 0755};

// Relative to the root, for which it is empty.
fs::path inside_image(const std::string& written) {
  if (written.size() >= PATH_MAX) {
    throw InputError("its path is longer than Linux allows");
  }
  fs::path path = (fs::path(written).relative_path() / "").lexically_normal().parent_path();
  if (!path.empty() && *path.begin() == "..") {
    throw InputError(fmt::format("the path {} escapes from the image", written));
  }
  if (std::any_of(path.begin(), path.end(), [](const fs::path& step) { return step.native().size() > NAME_MAX; })) {
    throw InputError("a name in its path is longer than Linux allows");
  }
  return path;
}

bool is_kept(const Entry& file) {
  return S_ISREG(file.mode) || S_ISDIR(file.mode) || S_ISLNK(file.mode) || S_ISFIFO(file.mode);
}

void refuse_if_too_many(size_t files) {
  if (files > kMostFiles) {
    throw InputError(fmt::format("this makes more files than an image's limit of {}", kMostFiles));
  }
}

}  // namespace

void blame_member(const std::string& path, const std::function<void()>& work) try {
  work();
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", path.substr(0, NAME_MAX), error.what()));
}

FlatTree::FlatTree() : files_{{kPlainFolder}} {}

FlatTree::File* FlatTree::folder_of(const fs::path& path, Missing missing) {
  refuse_if_too_many(files_.size());
  std::vector<File*> folders{&files_.front()};
  int links_left = kMostLinks;
  return enter(folders, path.parent_path(), missing, links_left) ? folders.back() : nullptr;
}

bool FlatTree::enter(std::vector<File*>& folders, const fs::path& steps, Missing missing, int& links_left) {
  folders.resize(steps.is_absolute() ? 1 : folders.size());
  for (const fs::path& step : steps.relative_path()) {
    if (step.empty() || step == "." || (step == ".." && folders.size() > 1)) {
      folders.resize(folders.size() - (step == ".." ? 1 : 0));
      continue;
    }
    if (step == "..") {
      throw InputError(fmt::format("it escapes from the image, which has no folder {}", steps.string()));
    }
    if (missing == Missing::kGiveUp && !folders.back()->names.contains(step)) {
      return false;
    }
    File*& file = folders.back()->names[step];
    file = file != nullptr ? file : &files_.emplace_back(File{kPlainFolder});
    if (S_ISLNK(file->facts.mode) && --links_left >= 0) {
      if (!enter(folders, file->link_target, missing, links_left)) {
        return false;
      }
    } else if (S_ISDIR(file->facts.mode) && folders.size() < kMostLevels) {
      folders.push_back(file);
    } else if (missing == Missing::kGiveUp) {
      return false;
    } else {
      throw InputError(fmt::format("its way leads through {}, which is no folder that can be entered", step.string()));
    }
  }
  return true;
}

FlatTree::File* FlatTree::find(const fs::path& path) {
  const File* folder = folder_of(path, Missing::kGiveUp);
  return folder != nullptr && folder->names.contains(path.filename()) ? folder->names.at(path.filename()) : nullptr;
}

void FlatTree::add(Member member) {
  refuse_if_too_many(members_.size() + whiteouts_.size());
  const fs::path place = inside_image(member.path);
  if (member.target.size() >= PATH_MAX) {
    throw InputError("its target is longer than Linux allows");
  }
  if (const std::string name = place.filename(); name.starts_with(kWhiteout)) {
    if (const std::string hidden = name.substr(kWhiteout.size()); hidden.empty() || hidden == "." || hidden == "..") {
      throw InputError("the whiteout escapes from its folder");
    }
    whiteouts_.emplace(place.parent_path(), name);
  } else if (!place.empty()) {  // As in a container, the root is open to all, whatever folder the image was made from.
    member.path = place;
    members_.push_back(std::move(member));
  }
}

void FlatTree::end_layer() {
  std::set<std::string> paths;
  for (const Member& member : members_) {
    paths.insert(member.path);
  }
  for (const auto& [folder, name] : std::exchange(whiteouts_, {})) {
    const fs::path mark = folder / name;
    blame_member(mark, [&] { apply_whiteout(mark, paths); });
  }
  for (const Member& member : std::exchange(members_, {})) {
    blame_member(member.path, [&] { put(member); });
  }
  // AUFS kept the files behind hard links in such a folder.
  std::erase_if(files_.front().names, [](const auto& name) { return name.first.starts_with(".wh..wh."); });
}

void FlatTree::apply_whiteout(const fs::path& mark, const std::set<std::string>& paths_of_layer) {
  // It does not reach through a link that its own layer replaces.
  for (fs::path above = mark.parent_path(); !above.empty(); above = above.parent_path()) {
    if (const File* old = paths_of_layer.contains(above) ? find(above) : nullptr;
        old != nullptr && !S_ISDIR(old->facts.mode)) {
      return;
    }
  }
  if (File* folder = folder_of(mark, Missing::kGiveUp); folder != nullptr && mark.filename() == kOpaque) {
    folder->names.clear();
  } else if (folder != nullptr) {
    folder->names.erase(mark.filename().string().substr(kWhiteout.size()));
  }
}

void FlatTree::put(const Member& member) {
  File* linked = member.is_hard_link ? find(inside_image(member.target)) : nullptr;
  if (member.is_hard_link && (linked == nullptr || S_ISDIR(linked->facts.mode))) {
    throw InputError(fmt::format("it is a hard link to {}, which is no file in the image", member.target));
  }
  const fs::path place = member.path;
  File*& file = folder_of(place, Missing::kMake)->names[place.filename()];
  if (linked != nullptr) {
    // As in Docker, the last header for a file gives its mode, owner and time.
    file = linked;
    file->facts.mode = (file->facts.mode & S_IFMT) | (member.facts.mode & ALLPERMS);
    file->facts.uid = member.facts.uid;
    file->facts.gid = member.facts.gid;
    file->facts.modified = member.facts.modified;
  } else if (file != nullptr && S_ISDIR(file->facts.mode) && S_ISDIR(member.facts.mode)) {
    file->facts = member.facts;
  } else {
    file = &files_.emplace_back(File{member.facts, member.target});
  }
  file->facts.mode |= S_ISLNK(file->facts.mode) ? ACCESSPERMS : 0;
}

void FlatTree::make_etc_a_folder() {
  File* const etc = find("etc");
  if (etc == nullptr || !S_ISLNK(etc->facts.mode)) {
    return;
  }
  const fs::path place = follow_links("/etc", [&](const fs::path& path) {
    const File* file = find(path.relative_path());
    return file != nullptr ? file->link_target : "";
  });
  if (const File* real = find(place.relative_path()); real != nullptr && S_ISDIR(real->facts.mode)) {
    File& folder = files_.emplace_back(File{real->facts});
    for (const auto& [name, held] : real->names) {
      folder.names[name] = &files_.emplace_back(File{etc->facts, place / name});
    }
    files_.front().names["etc"] = &folder;
  }
}

Bytes FlatTree::index() const {
  std::vector<const File*> order{&files_.front()};
  std::vector<Entry> entries{files_.front().facts};
  std::unordered_map<const File*, uint64_t> first_names;
  std::string text;
  for (size_t next = 0; next < order.size(); ++next) {
    const File& file = *order[next];
    Entry& entry = entries[next];
    const auto [first, is_first] = first_names.emplace(&file, next);
    entry.first_name = first->second;
    entries[entry.first_name].links += is_first ? 0 : 1;
    if (S_ISLNK(entry.mode)) {
      entry.at = text.size();
      entry.size = file.link_target.size();
      text += file.link_target;
    } else if (S_ISDIR(entry.mode)) {
      entry.at = entries.size();
      entry.size = std::ranges::count_if(file.names, [](const auto& name) { return is_kept(name.second->facts); });
    }
    for (const auto& [name, held] : file.names) {
      if (!is_kept(held->facts)) {
        continue;
      }
      order.push_back(held);
      entries.push_back(held->facts);
      entries.back().name_at = text.size();
      entries.back().name_size = name.size();
      text += name;
    }
  }
  if (text.size() > UINT32_MAX) {
    throw InputError("its names and links take more than the limit of 4 GiB");
  }
  Bytes bytes;
  append(bytes, bytes_of(uint64_t{entries.size()}));
  for (Entry& entry : entries) {
    entry.links = entries[entry.first_name].links;
    append(bytes, bytes_of(entry));
  }
  append(bytes, as_view(text));
  return bytes;
}

}  // namespace simclock::rootfs
