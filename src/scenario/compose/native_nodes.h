#pragma once

// Parts of a scenario in our own language. Each is blamed on the Compose value that it comes from, which must outlive
// it, and holds no templates.

#include <string>
#include <vector>

#include "scenario/document/field.h"

namespace simclock::scenario::compose {

DocumentNode text_node(const Field& source, std::string key, std::string text);
DocumentNode list_node(const Field& source, std::string key, const std::vector<std::string>& items);
DocumentNode map_node(const Field& source, std::string key, std::vector<DocumentNode> entries = {});

// The source's own text.
inline DocumentNode renamed(const Field& source, std::string key) {
  return text_node(source, std::move(key), source.text());
}

// A key under the `x-simclock` of a service or project.
std::optional<Field> own_key(const Field& holder, std::string_view key);

}  // namespace simclock::scenario::compose
