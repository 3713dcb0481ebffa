#include "scenario/compose/images.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "scenario/compose/native_nodes.h"
#include "scenario/document/input_log.h"

namespace simclock::scenario::compose {

void Images::translate(Service& service, KeyRules& rules) {
  const Field& field = service.field;
  std::string level;
  if (const auto platform = field.find("platform");
      platform && !RE2::FullMatch(platform->text(), "|linux|(?:linux/)?(?:amd64|x86[_-]64)(?:/v(\\d))?", &level)) {
    platform->fail("only images for linux/amd64 can run");
  }
  if (own_key(field, "image")) {
    return;
  }
  const auto given = field.find("image");
  if (!given && !field.find("build")) {
    field.fail("a service needs an `image` or a `build`");
  }
  const Field source = given ? *given : field.require("build");
  const Wish wish{given ? given->text() : boost::to_lower_copy(project_ + "-" + service.name()),
                  level.empty() ? 1 : std::stoi(level)};
  if (!found_.contains(wish)) {
    found_.emplace(wish, find(wish, field, source, rules));
  }
  const auto& [found, image] = found_.at(wish);
  service.image = image;
  // Another file may come to hold the name.
  InputLog::note_meaning(fmt::format("the image {}\nimage for amd64/v{}", wish.first, wish.second),
                         image->packed().id.name());
  service.add(map_node(source, "image",
                       {text_node(source, "from", found.origin.path), text_node(source, "name", found.origin.name)}));
}

Images::Opened Images::find(const Wish& wish, const Field& service, const Field& source, KeyRules& rules) {
  const auto found = source.blame([&] {
    if (!catalog_ && !folder_.empty()) {
      catalog_.emplace(std::filesystem::absolute(folder_));
    }
    return catalog_ ? catalog_->find(wish.first, wish.second) : std::nullopt;
  });
  if (!found) {
    fail_for_lack_of(wish.first, service);
  }
  const std::string file = found->origin.path.filename();
  if (found->lacks_digest) {
    rules.warn(source, fmt::format("{} does not show this digest, so the name alone chose the image; `skopeo copy "
                                   "--all --preserve-digests` saves one that does",
                                   file));
  }
  for (const auto& [other_wish, other] : found_) {
    const std::string& name = other.first.assumed_name;
    if (other.first.origin == found->origin && !name.empty() && name != found->assumed_name) {
      source.fail(
          fmt::format("{} has no name inside it, and would stand for both '{}' and '{}'; save each image with "
                      "its name, as `docker save` does",
                      file, name, found->assumed_name));
    }
  }
  const auto same = std::ranges::find(found_, found->origin, [](const auto& each) { return each.second.first.origin; });
  return {*found,
          same != found_.end() ? same->second.second : source.blame([&] { return rootfs::open_image(found->origin); })};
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
  if (!catalog_) {
    place.fail(fmt::format("the image '{}' needs a folder to be found in. {}, and give --images images", name, advice));
  }
  std::vector<std::string> names = catalog_->names();
  if (names.size() > kMostListed) {
    names[kMostListed - 1] = fmt::format("and {} more", names.size() - kMostListed + 1);
    names.resize(kMostListed);
  }
  place.fail(fmt::format("there is no image '{}' in {}, which has {}. {}", name, folder_.string(),
                         names.empty() ? "none" : fmt::format("{}", fmt::join(names, ", ")), advice));
}

}  // namespace simclock::scenario::compose
