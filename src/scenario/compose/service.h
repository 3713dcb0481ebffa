#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "rootfs/import/image.h"
#include "scenario/compose/mount.h"
#include "scenario/document/field.h"

namespace simclock::scenario::compose {

// One that the run has, and the group of guests that it becomes.
struct Service {
  Field field;
  DocumentNode guest;
  std::optional<Field> replicas;               // If it has any, its guests are numbered.
  std::optional<int64_t> count;                // Unknown if a template decides it.
  std::shared_ptr<const rootfs::Image> image;  // Null until it is found, or if x-simclock gives it.
  std::vector<Mount> mounts;

  [[nodiscard]] const std::string& name() const { return field.key(); }
  [[nodiscard]] bool may_be_several() const { return count.value_or(2) > 1; }
  void add(DocumentNode key) { guest.children.push_back(std::move(key)); }
  void add_to_container(DocumentNode key) {
    if (key.kind == DocumentNode::Kind::kScalar || !key.children.empty()) {
      guest.find("container")->children.push_back(std::move(key));
    }
  }
};

}  // namespace simclock::scenario::compose
