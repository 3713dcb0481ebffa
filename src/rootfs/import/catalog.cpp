#include "rootfs/import/catalog.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "base/error.h"
#include "rootfs/import/manifest.h"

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

struct Candidate {
  Origin origin;
  std::string identity;              // The same for copies of one image. Empty if guests cannot run it.
  std::vector<std::string> digests;  // Empty unless it would have a registry's.
};

using Candidates = std::map<std::string, std::vector<Candidate>>;

// An old archive often lies beside a new one, and either choice could test the wrong build.
const Candidate& only_one_of(const std::vector<Candidate>& candidates, const std::string& name) {
  const Candidate* chosen = &candidates.front();
  for (const Candidate& other : candidates) {
    if (chosen->identity.empty()) {
      chosen = &other;
    } else if (!other.identity.empty() && other.identity != chosen->identity &&
               other.origin.path != chosen->origin.path) {
      throw InputError(fmt::format("{} and {} hold different images called '{}'; remove the one that is out of date",
                                   chosen->origin.path.string(), other.origin.path.string(), name));
    }
  }
  return *chosen;
}

struct Catalog {
  explicit Catalog(const fs::path& folder) {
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
      if (fs::is_directory(path)) {
        by_file[usual_name(stem_of(path))].push_back({{path}, fs::canonical(path)});
      }
      return;
    }
    for (const Manifest& manifest : read_manifests(parts)) {
      // Every kind of archive names a configuration by its digest, which covers the layers too.
      const std::string identity = manifest.platform == kOwnPlatform ? fs::path(manifest.config.part).stem() : "";
      // Without containerd's store, `docker save` writes manifests of its own making.
      const auto digests = is_saved_by_docker(parts) ? std::vector<std::string>{} : manifest.digests;
      for (const std::string& digest : manifest.digests) {
        by_digest.try_emplace(digest, Origin{path, digest});
      }
      if (manifest.names.empty()) {
        by_file[usual_name(stem_of(path))].push_back({{path}, identity, digests});
      }
      for (const std::string& name : manifest.names) {
        const bool may_be_tag = name.find_first_of(":/") == std::string::npos;
        (may_be_tag ? by_file : named)[usual_name(may_be_tag ? stem_of(path) + ":" + name : name)].push_back(
            {{path, name}, identity, digests});
        if (may_be_tag) {
          untagged[usual_name(name)].push_back({{path, name}, identity, digests});
        }
      }
    }
  }

  std::map<std::string, Origin> by_digest;
  Candidates named;
  Candidates by_file;   // A file's name has no slash, so it stands for the last part of a name.
  Candidates untagged;  // What looked like a tag may be a name.
  std::vector<std::string> unreadable;
};

}  // namespace

std::optional<FoundImage> find_image(const fs::path& folder, std::string_view name) {
  const Catalog catalog(folder);
  const std::string digest(name.find('@') == std::string_view::npos ? "" : name.substr(name.find('@') + 1));
  if (const auto found = catalog.by_digest.find(digest); found != catalog.by_digest.end()) {
    return FoundImage{found->second};
  }
  const std::string whole = usual_name(name.substr(0, name.find('@')));
  for (const auto& [origins, key] : {std::pair{&catalog.named, whole},
                                     {&catalog.by_file, whole.substr(whole.rfind('/') + 1)},
                                     {&catalog.untagged, whole}}) {
    if (const auto found = origins->find(key); found != origins->end()) {
      const Candidate& image = only_one_of(found->second, whole);
      if (!digest.empty() && !image.digests.empty()) {
        throw InputError(fmt::format(
            "'{}' in {} has the digest {}, not {}. Save the right one with `skopeo copy --all --preserve-digests`, or "
            "leave the digest out to run this one",
            whole, image.origin.path.string(), image.digests.front(), digest));
      }
      return FoundImage{image.origin, !digest.empty()};
    }
  }
  return std::nullopt;
}

std::vector<std::string> names_in(const fs::path& folder) {
  Catalog catalog(folder);
  catalog.named.merge(catalog.by_file);
  std::vector<std::string> names;
  names.reserve(catalog.named.size() + catalog.unreadable.size());
  for (const auto& [name, candidates] : catalog.named) {
    names.push_back(name);
  }
  names.insert(names.end(), catalog.unreadable.begin(), catalog.unreadable.end());
  return names;
}

}  // namespace simclock::rootfs
