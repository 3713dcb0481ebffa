#include "scenario/compose/images.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "rootfs/import/catalog.h"
#include "rootfs/import/image.h"
#include "scenario/compose/native_nodes.h"

namespace simclock::scenario::compose {

rootfs::Config::Health Images::translate(Service& service, KeyRules& rules) {
  const Field& field = service.field;
  if (const auto platform = field.find("platform");
      platform && !RE2::FullMatch(platform->text(), "|linux|(linux/)?(amd64|x86[_-]64)(/v\\d)?")) {
    platform->fail("only images for linux/amd64 can run");
  }
  if (own_key(field, "image")) {
    return {};
  }
  const auto given = field.find("image");
  if (!given && !field.find("build")) {
    field.fail("a service needs an `image` or a `build`");
  }
  const Field source = given ? *given : field.require("build");
  const std::string name = given ? given->text() : boost::to_lower_copy(project_ + "-" + service.name());
  if (!found_.contains(name)) {
    const auto found = source.blame(
        [&] { return folder_.empty() ? std::nullopt : rootfs::find_image(std::filesystem::absolute(folder_), name); });
    if (!found) {
      fail_for_lack_of(name, field);
    }
    if (found->lacks_digest) {
      rules.warn(source, fmt::format("{} does not show this digest, so the name alone chose the image; `skopeo copy "
                                     "--all --preserve-digests` saves one that does",
                                     found->origin.path.filename().string()));
    }
    found_.emplace(name, found->origin);
  }
  const rootfs::Origin& origin = found_.at(name);
  service.add(
      map_node(source, "image", {text_node(source, "from", origin.path), text_node(source, "name", origin.name)}));
  return source.blame([&] { return rootfs::open_image(origin)->config().health; });
}

void Images::fail_for_lack_of(const std::string& name, const Field& service) const {
  constexpr size_t kMostListed = 12;
  std::string file = name.substr(name.rfind('/') + 1);
  RE2::GlobalReplace(&file, "[^\\w.-]", "-");
  const auto build = service.find("build");
  std::string advice = fmt::format("Images are neither built nor fetched: run `{} && docker save -o {}.tar {}`",
                                   build ? "docker compose build " + service.key() : "docker pull " + name,
                                   ((folder_.empty() ? "images" : folder_) / file).string(), name);
  const Field place = service.find("image") ? service.require("image") : *build;
  if (folder_.empty()) {
    place.fail(fmt::format("the image '{}' needs a folder to be found in. {}, and give --images images", name, advice));
  }
  std::vector<std::string> names = rootfs::names_in(folder_);
  if (names.size() > kMostListed) {
    names[kMostListed - 1] = fmt::format("and {} more", names.size() - kMostListed + 1);
    names.resize(kMostListed);
  }
  place.fail(fmt::format("there is no image '{}' in {}, which has {}. {}", name, folder_.string(),
                         names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", ")), advice));
}

}  // namespace simclock::scenario::compose
