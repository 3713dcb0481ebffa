#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace simclock::rootfs {

using Json = nlohmann::json;

// Tools write null for what they leave out. A value of another type throws Json::exception.
template <class T = Json>
T field(const Json& object, const char* key) {
  return object.is_null() || object.value(key, Json()).is_null() ? T{} : object.at(key).get<T>();
}

}  // namespace simclock::rootfs
