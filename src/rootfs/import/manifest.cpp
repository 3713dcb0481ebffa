#include "rootfs/import/manifest.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/error.h"
#include "rootfs/import/json_fields.h"

namespace simclock::rootfs {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDockerList = "manifest.json";
constexpr const char* kOciIndex = "index.json";
constexpr size_t kMostDescriptors = 10'000;

Blob blob_of(const Json& descriptor) {
  const auto digest = descriptor.at("digest").get<std::string>();
  std::string part = "blobs/" + digest;
  std::ranges::replace(part, ':', '/');
  return {part, digest};
}

// `docker save` names a configuration by its digest.
Blob config_named(const std::string& part) {
  constexpr size_t kDigits = 64;
  const std::string stem = fs::path(part).stem();
  const bool is_digest = stem.size() == kDigits && stem.find_first_not_of("0123456789abcdef") == std::string::npos;
  return {part, is_digest ? "sha256:" + stem : ""};
}

std::vector<Manifest> read_docker_list(const Parts& parts) {
  std::vector<Manifest> manifests;
  for (const Json& image : Json::parse(parts.document(kDockerList)).get<std::vector<Json>>()) {
    Manifest manifest{.names = field<std::vector<std::string>>(image, "RepoTags"),
                      .config = config_named(image.at("Config").get<std::string>())};
    manifest.platform = platform_in(Json::parse(read_checked_document(parts, manifest.config)));
    for (const std::string& layer : field<std::vector<std::string>>(image, "Layers")) {
      manifest.layers.push_back({layer});
    }
    manifests.push_back(std::move(manifest));
  }
  return manifests;
}

std::vector<Manifest> read_oci_index(const Parts& parts) {
  // An index may name others, which pass their names and digests on.
  std::vector<std::pair<Json, Manifest>> descriptors;
  const auto add_all = [&](const Json& index, const Manifest& inherited) {
    for (Json& descriptor : field<std::vector<Json>>(index, "manifests")) {
      descriptors.emplace_back(std::move(descriptor), inherited);
    }
    if (descriptors.size() > kMostDescriptors) {
      throw InputError(fmt::format("it lists more manifests than the limit of {}", kMostDescriptors));
    }
  };
  add_all(Json::parse(parts.document(kOciIndex)), {});
  std::vector<Manifest> manifests;
  for (size_t next = 0; next < descriptors.size(); ++next) {  // NOLINT(modernize-loop-convert): it grows.
    auto [descriptor, manifest] = descriptors[next];
    for (const char* key : {"io.containerd.image.name", "org.opencontainers.image.ref.name"}) {
      if (auto name = field<std::string>(field(descriptor, "annotations"), key); !name.empty()) {
        manifest.names.push_back(std::move(name));
      }
    }
    manifest.platform = platform_in(field(descriptor, "platform"));
    manifest.digests.push_back(blob_of(descriptor).digest);
    // An archive may list other platforms and leave out their parts.
    if (manifest.platform == kOwnPlatform) {
      const Json document = Json::parse(read_checked_document(parts, blob_of(descriptor)));
      if (document.contains("manifests")) {
        add_all(document, manifest);
        continue;
      }
      manifest.config = blob_of(document.at("config"));
      manifest.platform = platform_in(Json::parse(read_checked_document(parts, manifest.config)));
      std::ranges::transform(field<std::vector<Json>>(document, "layers"), std::back_inserter(manifest.layers),
                             blob_of);
    }
    manifests.push_back(std::move(manifest));
  }
  return manifests;
}

// With containerd's store, Docker saves the registry's index too, but may leave out some of what that lists.
std::vector<Manifest> with_digests(std::vector<Manifest> manifests, const Parts& parts) try {
  for (const Manifest& listed : parts.has(kOciIndex) ? read_oci_index(parts) : std::vector<Manifest>{}) {
    for (Manifest& manifest : manifests) {
      if (manifest.config.part == listed.config.part) {
        manifest.digests.insert(manifest.digests.end(), listed.digests.begin(), listed.digests.end());
      }
    }
  }
  return manifests;
} catch (const InputError&) {
  return manifests;
}

std::string list_names(const std::vector<Manifest>& manifests) {
  std::set<std::string> names;
  for (const Manifest& manifest : manifests) {
    names.insert(manifest.names.begin(), manifest.names.end());
  }
  return names.empty() ? "none has a name" : fmt::format("it has {}", fmt::join(names, ", "));
}

}  // namespace

// A root file system may have either file for reasons of its own.
bool has_manifests(const Parts& parts) {
  return parts.has("oci-layout") ||
         (parts.has(kDockerList) && parts.document(kDockerList).find("\"Layers\"") != std::string::npos);
}

bool is_saved_by_docker(const Parts& parts) { return parts.has(kDockerList); }

// Docker writes both, and its own list has only what it saved.
std::vector<Manifest> read_manifests(const Parts& parts) {
  const char* list = parts.has(kDockerList) ? kDockerList : kOciIndex;
  if (!parts.has(list)) {
    throw InputError(fmt::format("its {} is missing", list));
  }
  try {
    return parts.has(kDockerList) ? with_digests(read_docker_list(parts), parts) : read_oci_index(parts);
  } catch (const Json::exception& error) {
    throw InputError(fmt::format("its {} is damaged, or something that it names is: {}", list, error.what()));
  }
}

Manifest choose_manifest(std::vector<Manifest> manifests, const std::string& name) {
  const std::string known = list_names(manifests);
  std::erase_if(manifests, [&](const Manifest& manifest) {
    return !name.empty() && std::ranges::count(manifest.digests, name) == 0 &&
           std::ranges::none_of(manifest.names, [&](const std::string& own) {
             return usual_name(own) == usual_name(name) || own.ends_with(":" + name);
           });
  });
  if (manifests.empty()) {
    throw InputError(name.empty() ? "it holds no image" : fmt::format("it holds no image '{}'; {}", name, known));
  }
  const std::string other_platform = manifests.front().platform;
  std::erase_if(manifests, [](const Manifest& manifest) { return manifest.platform != kOwnPlatform; });
  if (manifests.empty()) {
    throw InputError(fmt::format("it is for {}, and guests need the architecture {}", other_platform, kOwnPlatform));
  }
  const auto is_first = [&](const Manifest& manifest) { return manifest.config.part == manifests.front().config.part; };
  if (!std::ranges::all_of(manifests, is_first)) {
    throw InputError(
        fmt::format("it holds several images, so write PATH:NAME to choose one; {}", list_names(manifests)));
  }
  return manifests.front();
}

std::string read_checked_document(const Parts& parts, const Blob& blob) try {
  std::string text = parts.document(blob.part);
  DigestCheck(blob.digest, [rest = as_view(text)]() mutable { return std::exchange(rest, {}); }).finish();
  return text;
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", blob.part, error.what()));
}

std::string usual_name(std::string_view name) {
  for (const std::string_view prefix : {"index.docker.io/", "docker.io/", "localhost/", "library/"}) {
    name.remove_prefix(name.starts_with(prefix) ? prefix.size() : 0);
  }
  const bool has_tag = name.substr(name.rfind('/') + 1).find(':') != std::string_view::npos;
  return std::string(name) + (has_tag ? "" : ":latest");
}

}  // namespace simclock::rootfs
