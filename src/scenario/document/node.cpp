#include "scenario/document/node.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace simclock::scenario {

void Origin::fail(std::string_view cause) const { throw InputError(fmt::format("{}: {}", text(), cause)); }

std::string Origin::text() const { return line == 0 ? *source : fmt::format("{}:{}", *source, line); }

const Node* Node::find(std::string_view child_key) const {
  const auto found = std::ranges::find(children, child_key, &Node::key);
  return kind == Kind::kMap && found != children.end() ? &*found : nullptr;
}

}  // namespace simclock::scenario
