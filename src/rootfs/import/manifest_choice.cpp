#include "rootfs/import/manifest_choice.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdlib>
#include <set>

#include "base/error.h"

namespace simclock::rootfs {
namespace {

std::string list_names(const std::vector<Manifest>& manifests) {
  std::set<std::string> names;
  for (const Manifest& manifest : manifests) {
    names.insert(manifest.names.begin(), manifest.names.end());
  }
  return names.empty() ? "none has a name" : fmt::format("it has {}", fmt::join(names, ", "));
}

bool is_called(const Manifest& manifest, const std::string& name) {
  return name.empty() || name == manifest.config.digest || std::ranges::count(manifest.digests, name) > 0 ||
         std::ranges::any_of(manifest.names, [&](const std::string& own) {
           return is_name_for(name, own) || (own.ends_with(":" + name) && name.find('/') == std::string::npos);
         });
}

}  // namespace

Manifest choose_manifest(std::vector<Manifest> manifests, const std::string& name, int level) {
  const std::string known = list_names(manifests);
  std::erase_if(manifests, [&](const Manifest& manifest) { return !is_called(manifest, name); });
  if (manifests.empty()) {
    throw InputError(name.empty() ? "it holds no image" : fmt::format("it holds no image '{}'; {}", name, known));
  }
  const std::string why_unfit = manifests.front().why_unfit;
  std::erase_if(manifests, [](const Manifest& manifest) { return !manifest.why_unfit.empty(); });
  if (manifests.empty()) {
    throw InputError(why_unfit);
  }
  const auto distance = [&](const Manifest& each) {
    return std::pair(each.level > level, std::abs(each.level - level));
  };
  Manifest best = *std::ranges::min_element(manifests, {}, distance);
  // The specification takes the first that suits in an image's own index. A layout's index lists different images.
  const auto is_build_of_best = [&](const Manifest& other) {
    const bool shares_index =
        best.digests.size() > 1 && other.digests.size() > 1 && best.digests[0] == other.digests[0];
    return other.identity == best.identity ||
           (other.names == best.names && (shares_index || other.level != best.level)) ||
           (shares_index && other.level != best.level);
  };
  if (!std::ranges::all_of(manifests, is_build_of_best)) {
    throw InputError(
        fmt::format("it holds several images, so write PATH:NAME to choose one; {}", list_names(manifests)));
  }
  if (!best.damage.empty()) {
    throw InputError(best.damage);
  }
  return best;
}

std::string usual_name(std::string_view name) {
  for (const std::string_view prefix : {"index.docker.io/", "docker.io/", "library/"}) {
    name.remove_prefix(name.starts_with(prefix) ? prefix.size() : 0);
  }
  const bool has_tag = name.substr(name.rfind('/') + 1).find(':') != std::string_view::npos;
  return std::string(name) + (has_tag ? "" : ":latest");
}

// Podman puts localhost/ before the name of what it builds.
bool is_name_for(std::string_view asked, std::string_view own) {
  return usual_name(own) == usual_name(asked) || usual_name(own) == usual_name(fmt::format("localhost/{}", asked));
}

}  // namespace simclock::rootfs
