#include "rootfs/import/manifest.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>

#include "base/error.h"
#include "base/hash.h"
#include "rootfs/import/config.h"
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

// Each media type has a name of OCI's and one of Docker's. Layouts that scripts write may leave it out.
bool is_manifest_or_index(const std::string& type) {
  static const RE2 kTypes(
      R"(|application/vnd\.(oci\.image\.(manifest|index)\.v1|docker\.distribution\.manifest(\.list)?\.v2)\+json)");
  return RE2::FullMatch(type, kTypes);
}

bool is_configuration(const std::string& type) {
  static const RE2 kTypes(R"(|application/vnd\.(oci\.image\.config|docker\.container\.image)\.v1\+json)");
  return RE2::FullMatch(type, kTypes);
}

bool is_layer(const std::string& type) {
  static const RE2 kTypes(R"(|application/vnd\.(oci\.image\.layer|docker\.image\.rootfs)\..*)");
  return RE2::FullMatch(type, kTypes) && !type.ends_with("+encrypted");
}

std::string no_image_but(const std::string& type) { return fmt::format("it is no image, but has the type {}", type); }

// From a configuration or a descriptor's `platform`.
void note_platform(const Json& platform, Manifest& manifest) {
  static const RE2 kOwn("linux/(amd64|x86[_-]64)");
  static const RE2 kLevel(R"(v(\d))");
  const auto system = field<std::string>(platform, "os");
  const auto architecture = field<std::string>(platform, "architecture");
  const std::string both = (system.empty() ? "linux" : system) + "/" + (architecture.empty() ? "amd64" : architecture);
  if (!RE2::FullMatch(both, kOwn)) {
    manifest.why_unfit = fmt::format("it is for {}, and guests need the architecture linux/amd64", both);
  }
  RE2::FullMatch(field<std::string>(platform, "variant"), kLevel, &manifest.level);
}

// Call it once the manifest has its layers. Returns how many the configuration lists.
size_t note_configuration(const Parts& parts, Manifest& manifest) {
  const std::string text = read_checked_document(parts, manifest.config);
  note_platform(Json::parse(text), manifest);
  const size_t listed = parse_config(text).layer_digests.size();
  manifest.identity = std::to_string(hash64(as_view(text)));
  for (const Blob& layer : listed == 0 ? manifest.layers : std::vector<Blob>{}) {
    manifest.identity += layer.digest.empty() ? (parts.path() / layer.part).string() : layer.digest;
  }
  return listed;
}

std::vector<Manifest> read_docker_list(const Parts& parts) {
  std::vector<Manifest> manifests;
  for (const Json& image : Json::parse(parts.document(kDockerList)).get<std::vector<Json>>()) {
    Manifest manifest{.names = field<std::vector<std::string>>(image, "RepoTags"),
                      .config = config_named(image.at("Config").get<std::string>())};
    for (const std::string& layer : field<std::vector<std::string>>(image, "Layers")) {
      manifest.layers.push_back({layer});
    }
    note_configuration(parts, manifest);
    manifests.push_back(std::move(manifest));
  }
  return manifests;
}

void note_descriptor(const Json& descriptor, Manifest& manifest) {
  for (const char* key : {"io.containerd.image.name", "org.opencontainers.image.ref.name"}) {
    if (auto name = field<std::string>(field(descriptor, "annotations"), key); !name.empty()) {
      manifest.names.push_back(std::move(name));
    }
  }
  manifest.digests.push_back(blob_of(descriptor).digest);
  manifest.identity = manifest.digests.back();
  note_platform(field(descriptor, "platform"), manifest);
  if (const auto type = field<std::string>(descriptor, "mediaType"); !is_manifest_or_index(type)) {
    manifest.why_unfit = no_image_but(type);
  } else if (const auto artifact = field<std::string>(descriptor, "artifactType"); !is_configuration(artifact)) {
    manifest.why_unfit = no_image_but(artifact);
  }
}

void note_parts(const Parts& parts, const Json& document, Manifest& manifest) {
  for (const std::string& type :
       {field<std::string>(document, "artifactType"), field<std::string>(document.at("config"), "mediaType")}) {
    if (!is_configuration(type)) {
      manifest.why_unfit = no_image_but(type);
      return;
    }
  }
  manifest.config = blob_of(document.at("config"));
  std::string other_type;
  for (const Json& layer : field<std::vector<Json>>(document, "layers")) {
    if (const auto type = field<std::string>(layer, "mediaType"); is_layer(type)) {
      manifest.layers.push_back(blob_of(layer));
    } else {
      other_type = type;
    }
  }
  // A signature has an image's configuration. As in containerd, what that does not count as a layer is passed over.
  if (const size_t listed = note_configuration(parts, manifest);
      !other_type.empty() && (listed == 0 || listed != manifest.layers.size())) {
    manifest.why_unfit = fmt::format("it has a layer of the type {}, which cannot be unpacked", other_type);
  }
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
    note_descriptor(descriptor, manifest);
    Json document;
    try {
      if (manifest.why_unfit.empty()) {
        document = Json::parse(read_checked_document(parts, blob_of(descriptor)));
        if (!document.contains("manifests")) {
          note_parts(parts, document, manifest);
        }
      }
    } catch (const InputError& error) {
      manifest.damage = error.what();
    }
    if (document.contains("manifests")) {
      add_all(document, manifest);
    } else {
      manifests.push_back(std::move(manifest));
    }
  }
  return manifests;
}

// Docker saves an index too, which has the digests. Other tools add their images to that alone.
std::vector<Manifest> with_index(std::vector<Manifest> manifests, const Parts& parts) {
  const size_t of_docker = manifests.size();
  for (const Manifest& listed : parts.has(kOciIndex) ? read_oci_index(parts) : std::vector<Manifest>{}) {
    bool is_new = listed.why_unfit.empty() && listed.damage.empty();
    for (Manifest& manifest : std::span(manifests).first(of_docker)) {
      if (manifest.config.part == listed.config.part) {
        manifest.digests.insert(manifest.digests.end(), listed.digests.begin(), listed.digests.end());
        manifest.level = listed.level;
        is_new = false;
      }
    }
    if (is_new) {
      manifests.push_back(listed);
    }
  }
  return manifests;
}

}  // namespace

// A root file system may have either file for reasons of its own.
bool has_manifests(const Parts& parts) {
  return parts.has("oci-layout") ||
         (parts.has(kDockerList) && parts.document(kDockerList).find("\"Layers\"") != std::string::npos);
}

bool is_saved_by_docker(const Parts& parts) { return parts.has(kDockerList); }

std::vector<Manifest> read_manifests(const Parts& parts) {
  const char* list = parts.has(kDockerList) ? kDockerList : kOciIndex;
  if (!parts.has(list)) {
    throw InputError(fmt::format("its {} is missing", list));
  }
  try {
    return parts.has(kDockerList) ? with_index(read_docker_list(parts), parts) : read_oci_index(parts);
  } catch (const Json::exception& error) {
    throw InputError(fmt::format("its {} is damaged, or something that it names is: {}", list, error.what()));
  }
}

std::string read_checked_document(const Parts& parts, const Blob& blob) try {
  std::string text = parts.document(blob.part);
  DigestCheck(blob.digest, [rest = as_view(text)]() mutable { return std::exchange(rest, {}); }).finish();
  return text;
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", blob.part, error.what()));
}

}  // namespace simclock::rootfs
