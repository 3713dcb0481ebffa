#include "rootfs/import/catalog.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "rootfs/import/manifest_choice.h"

namespace simclock::rootfs {
namespace {

namespace fs = std::filesystem;

std::string stem_of(const fs::path& path) {
  const std::set<fs::path> endings{".tar", ".gz", ".tgz", ".zst", ".xz", ".bz2", ".oci"};
  fs::path name = path.filename();
  while (endings.contains(name.extension())) {
    name = name.stem();
  }
  return name;
}

bool is_only_a_tag(const std::string& name) { return name.find_first_of(":/") == std::string::npos; }

struct Candidate {
  std::string name;
  Origin origin;
  std::string identity;              // The same for copies of one image. Empty if guests cannot run it.
  std::vector<std::string> digests;  // Empty unless it would have a registry's.
  int level = 1;
};

std::vector<Candidate> called(std::string_view name, std::vector<Candidate> candidates) {
  std::erase_if(candidates, [&](const Candidate& each) { return !is_name_for(name, each.name); });
  return candidates;
}

// An old archive often lies beside a new one, and either choice could test the wrong build.
Candidate only_one_of(const std::vector<Candidate>& candidates, const std::string& name) {
  const auto rank = [](const Candidate& each) { return std::pair(each.identity.empty(), each.level); };
  const Candidate& chosen = *std::ranges::min_element(candidates, {}, rank);
  for (const Candidate& other : candidates) {
    const auto is_copy = [&](const Candidate& each) {
      return each.origin == other.origin && each.identity == chosen.identity;
    };
    if (!other.identity.empty() && std::ranges::none_of(candidates, is_copy)) {
      throw InputError(fmt::format("{} and {} hold different images called '{}'; remove the one that is out of date",
                                   chosen.origin.path.string(), other.origin.path.string(), name));
    }
  }
  return chosen;
}

}  // namespace

struct Catalog::Entries {
  explicit Entries(const fs::path& folder) {
    std::error_code error;
    const std::set<fs::path> paths(fs::directory_iterator(folder, error), {});
    if (error) {
      throw InputError(fmt::format("cannot read {}: {}", folder.string(), error.message()));
    }
    for (const fs::path& path : paths) {
      try {
        if (fs::is_directory(path, error) || fs::is_regular_file(path, error)) {
          add(path);
        }
      } catch (const InputError& failure) {
        if (stem_of(path) != path.filename() || fs::is_directory(path)) {
          unreadable.push_back(fmt::format("none from {} ({})", path.filename().string(), failure.what()));
        }
      }
    }
  }

  void add(const fs::path& path) {
    const Parts parts(path);
    if (!has_manifests(parts)) {
      if (!parts.has_layers()) {
        by_file.push_back({stem_of(path), {path}, fs::canonical(path)});
      }
      return;
    }
    const std::vector<Manifest> manifests = read_manifests(parts);
    const bool has_names = std::ranges::any_of(
        manifests, [](const Manifest& each) { return !each.names.empty() && each.why_unfit.empty(); });
    for (const Manifest& manifest : manifests) {
      const std::string identity = manifest.why_unfit.empty() ? manifest.identity : "";
      // Without containerd's store, `docker save` writes manifests of its own making.
      const auto digests = is_saved_by_docker(parts) ? std::vector<std::string>{} : manifest.digests;
      for (const std::string& digest : manifest.digests) {
        by_digest.try_emplace(digest, Origin{path, digest});
      }
      if (!has_names && manifest.names.empty()) {
        by_file.push_back({stem_of(path), {path}, identity, digests, manifest.level});
      }
      for (const std::string& name : manifest.names) {
        if (!is_only_a_tag(name)) {
          named.push_back({name, {path, name}, identity, digests, manifest.level});
        } else if (std::ranges::all_of(manifest.names, is_only_a_tag)) {
          by_file.push_back({stem_of(path) + ":" + name, {path, name}, identity, digests, manifest.level});
          if (stem_of(path) == name) {  // As in oci-archive:redis.tar:redis.
            by_file.push_back({name, {path, name}, identity, digests, manifest.level});
          }
        }
      }
    }
  }

  [[nodiscard]] std::optional<FoundImage> find(std::string_view name) const;

  std::map<std::string, Origin> by_digest;
  std::vector<Candidate> named;
  std::vector<Candidate> by_file;  // A file's name has no slash, so it stands for the last part of a name.
  std::vector<std::string> unreadable;
};

std::optional<FoundImage> Catalog::Entries::find(std::string_view name) const {
  const std::string digest(name.find('@') == std::string_view::npos ? "" : name.substr(name.find('@') + 1));
  if (const auto found = by_digest.find(digest); found != by_digest.end()) {
    return FoundImage{found->second};
  }
  name = name.substr(0, name.find('@'));
  std::vector<Candidate> candidates = called(name, named);
  const bool goes_by_file = candidates.empty();
  if (goes_by_file) {
    candidates = called(name.substr(name.rfind('/') + 1), by_file);
  }
  if (candidates.empty()) {
    return std::nullopt;
  }
  const Candidate image = only_one_of(candidates, usual_name(name));
  if (!digest.empty() && !image.digests.empty()) {
    throw InputError(fmt::format(
        "'{}' in {} has the digest {}, not {}. Save the right one with `skopeo copy --all --preserve-digests`, or "
        "leave the digest out to run this one",
        usual_name(name), image.origin.path.string(), image.digests.front(), digest));
  }
  return FoundImage{image.origin, !digest.empty(), goes_by_file ? usual_name(name) : ""};
}

Catalog::Catalog(const fs::path& folder) : entries_(std::make_shared<const Entries>(folder)) {}

std::optional<FoundImage> Catalog::find(std::string_view name, int level) const {
  std::optional<FoundImage> found = entries_->find(name);
  if (found && level > 1) {
    Origin& origin = found->origin;
    if (const Parts parts(origin.path); has_manifests(parts)) {
      const std::string digest = choose_manifest(read_manifests(parts), origin.name, level).config.digest;
      origin.name = digest.empty() ? origin.name : digest;
    }
  }
  return found;
}

std::vector<std::string> Catalog::names() const {
  std::set<std::string> known;
  for (const auto* candidates : {&entries_->named, &entries_->by_file}) {
    for (const Candidate& candidate : *candidates) {
      known.insert(usual_name(candidate.name));
    }
  }
  std::vector<std::string> names(known.begin(), known.end());
  names.insert(names.end(), entries_->unreadable.begin(), entries_->unreadable.end());
  return names;
}

}  // namespace simclock::rootfs
