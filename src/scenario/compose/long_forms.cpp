#include "scenario/compose/long_forms.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/split.hpp>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <span>
#include <utility>

#include "scenario/document/spelling.h"

namespace simclock::scenario::compose {
namespace {

namespace fs = std::filesystem;
using Kind = DocumentNode::Kind;

std::vector<std::string> split(const std::string& text, const char* separator) {
  std::vector<std::string> parts;
  return boost::split(parts, text, boost::is_any_of(separator));
}

// An entry that is already there is replaced.
DocumentNode& put(DocumentNode& map, const std::string& key, const Origin& origin) {
  map.kind = Kind::kMap;
  DocumentNode* found = map.find(key);
  return (found != nullptr ? *found : map.children.emplace_back()) = {.key = key, .origin = origin};
}

void put_text(DocumentNode& map, const std::string& key, const std::string& text) {
  DocumentNode& entry = put(map, key, map.origin);
  entry.kind = Kind::kScalar;
  entry.text = text;
}

const std::string& text_of(const DocumentNode& item) {
  if (item.kind != Kind::kScalar) {
    item.origin.fail("each item here must be a single value; text that holds ': ' needs quotes");
  }
  return item.text;
}

std::span<DocumentNode> children_of(DocumentNode& map, const char* key) {
  DocumentNode* found = map.find(key);
  return found == nullptr ? std::span<DocumentNode>{} : found->children;
}

// Calls `add(map, item)` for each item, if the key has a list.
template <class Add>
void make_map(DocumentNode& service, const char* key, Add add) {
  if (DocumentNode* node = service.find(key); node != nullptr && node->kind == Kind::kList) {
    node->kind = Kind::kMap;
    for (const DocumentNode& item : std::exchange(node->children, {})) {
      add(*node, item);
    }
  }
}

std::span<DocumentNode> make_list(DocumentNode& service, const char* key) {
  DocumentNode* node = service.find(key);
  if (node != nullptr && node->kind == Kind::kScalar) {
    node->children = {{.kind = Kind::kScalar, .text = std::exchange(node->text, ""), .origin = node->origin}};
    node->kind = Kind::kList;
  }
  if (node != nullptr && node->kind == Kind::kMap) {
    node->origin.fail(fmt::format("'{}' takes a list", key));
  }
  return children_of(service, key);
}

// NAME=value, or NAME alone, which has no value.
void add_setting(DocumentNode& map, const DocumentNode& item) {
  const size_t equals = text_of(item).find('=');
  DocumentNode& entry = put(map, item.text.substr(0, equals), item.origin);
  if (equals != std::string::npos) {
    entry.kind = Kind::kScalar;
    entry.text = item.text.substr(equals + 1);
  }
}

// NAME=ADDRESS or NAME:ADDRESS. A name may have several.
void add_host(DocumentNode& map, const DocumentNode& item) {
  const size_t sign = text_of(item).find(item.text.find('=') != std::string::npos ? '=' : ':');
  if (sign == std::string::npos) {
    item.origin.fail("write an extra host as NAME=ADDRESS");
  }
  const std::string name = item.text.substr(0, sign);
  DocumentNode& entry = map.find(name) != nullptr ? *map.find(name) : put(map, name, item.origin);
  entry.kind = Kind::kList;
  entry.children.push_back({.kind = Kind::kScalar, .text = item.text.substr(sign + 1), .origin = item.origin});
}

// To Compose an unquoted 010 is the number 8, and a program gets it as such. True and 1.10 become true and 1.1.
void respell_as_compose_does(DocumentNode& value) {
  static const RE2 kBoolean("True|TRUE|False|FALSE");
  static const RE2 kWhole("([-+]?)(0[xX][0-9a-fA-F]{1,15}|0[oO]?[0-7]{1,20})");
  static const RE2 kDecimal(R"([-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?)");
  if (!std::exchange(value.is_unquoted, false)) {
    return;
  }
  const std::string digits = value.text.starts_with('_') ? "" : boost::erase_all_copy(value.text, "_");
  if (RE2::FullMatch(value.text, kBoolean)) {
    boost::to_lower(value.text);
  } else if (RE2::FullMatch(digits, kWhole)) {
    value.text = std::to_string(std::strtoll(boost::ierase_first_copy(digits, "o").c_str(), nullptr, 0));
  } else if (RE2::FullMatch(digits, "[-+]?0[bB][01]{1,63}")) {
    value.text = std::to_string(std::stoll(boost::ierase_first_copy(digits, "b"), nullptr, 2));
  } else if (RE2::FullMatch(digits, R"([-+]?[1-9]\d{0,17})")) {
    value.text = std::to_string(std::stoll(digits));
  } else if (const double number = std::strtod(digits.c_str(), nullptr);
             RE2::FullMatch(digits, kDecimal) && std::abs(number) < 1e6) {
    value.text = fmt::format("{}", number);
  } else if (RE2::FullMatch(digits, kDecimal) && std::isfinite(number) &&
             (!RE2::FullMatch(digits, R"([-+]?[1-9]\d*)") || number > 0x1p64 || number < -0x1p63)) {
    std::array<char, 32> text{};
    value.text.assign(text.begin(), std::to_chars(text.begin(), text.end(), number, std::chars_format::scientific).ptr);
  }
}

// Compose has a mode as a number if it is unquoted, and in octal if not. It leaves this in octal.
void spell_out_mode(DocumentNode* holder) {
  DocumentNode* mode = holder == nullptr ? nullptr : holder->find("mode");
  if (mode != nullptr && mode->is_unquoted) {
    respell_as_compose_does(*mode);
    if (uint32_t bits = 0; RE2::FullMatch(mode->text, R"((\d+))", &bits)) {
      mode->text = fmt::format("{:o}", bits);
    }
  }
}

void rebase(DocumentNode* path, const fs::path& folder) {
  if (path != nullptr && path->kind == Kind::kScalar && !path->text.empty()) {
    path->text = rebased(folder, path->text);
  }
}

// [SOURCE:]TARGET[:OPTIONS]
void spell_out_volume(DocumentNode& volume) {
  constexpr auto kOptions =
      std::to_array<std::string_view>({"ro", "rw", "nocopy", "z", "Z", "cached", "delegated", "consistent", "shared",
                                       "rshared", "slave", "rslave", "private", "rprivate"});
  const std::string written = std::exchange(volume.text, "");
  const std::vector<std::string> parts = split(written, ":");
  if (parts.size() > 3 || std::ranges::count(parts, "") > 0) {
    volume.origin.fail(fmt::format("'{}' is not a volume such as data:/var/lib/db or ./conf:/etc/db:ro", written));
  }
  const bool is_bound = parts.size() > 1 && parts[0].find_first_of("./~") == 0;
  put_text(volume, "type", is_bound ? "bind" : "volume");
  put_text(volume, "target", parts[parts.size() > 1 ? 1 : 0]);
  if (parts.size() > 1) {
    put_text(volume, "source", parts[0]);
  }
  if (is_bound) {
    put_text(put(volume, "bind", volume.origin), "create_host_path", "true");
  }
  for (const std::string& option : parts.size() > 2 ? split(parts[2], ",") : std::vector<std::string>{}) {
    if (std::ranges::count(kOptions, option) == 0) {
      volume.origin.fail(unknown_name("option of a volume", option, kOptions));
    }
    if (option == "ro" || option == "rw") {
      put_text(volume, "read_only", option == "ro" ? "true" : "false");
    } else if (option == "nocopy") {
      put_text(put(volume, "volume", volume.origin), "nocopy", "true");
    }
  }
}

void name_the_value(DocumentNode& item, const char* key) {
  if (item.kind == Kind::kScalar) {
    put_text(item, key, std::exchange(item.text, ""));
  }
}

void spell_out_files(DocumentNode& service, const fs::path& folder) {
  for (DocumentNode& file : make_list(service, "env_file")) {
    name_the_value(file, "path");
    // To Compose, ./a.env does not name a.env again.
    rebase(folder.empty() ? nullptr : file.find("path"), folder);
  }
  for (DocumentNode& volume : make_list(service, "volumes")) {
    if (volume.kind == Kind::kScalar) {
      spell_out_volume(volume);
    }
    if (const DocumentNode* type = volume.find("type"); type != nullptr && type->text == "bind") {
      rebase(volume.find("source"), folder);
    }
    spell_out_mode(volume.find("tmpfs"));
  }
  for (const auto& [key, usual_folder] : {std::pair{"configs", "/"}, {"secrets", "/run/secrets"}}) {
    for (DocumentNode& use : make_list(service, key)) {
      name_the_value(use, "source");
      spell_out_mode(&use);
      if (const DocumentNode* name = use.find("target") != nullptr ? use.find("target") : use.find("source")) {
        put_text(use, "target", fs::path(usual_folder) / name->text);
      }
    }
  }
  make_list(service, "tmpfs");
}

void spell_out_service(DocumentNode& service, const fs::path& folder) {
  make_map(service, "environment", add_setting);
  std::ranges::for_each(children_of(service, "environment"), respell_as_compose_does);
  make_map(service, "sysctls", add_setting);
  make_map(service, "extra_hosts", add_host);
  make_map(service, "networks",
           [](DocumentNode& map, const DocumentNode& item) { put(map, text_of(item), item.origin); });
  make_map(service, "depends_on", [](DocumentNode& map, const DocumentNode& item) {
    put_text(put(map, text_of(item), item.origin), "condition", "service_started");
  });
  spell_out_files(service, folder);
}

}  // namespace

fs::path rebased(const fs::path& folder, const std::string& written) {
  if (written == "~" || written.starts_with("~/")) {
    return written == "~" ? "~/" : written;
  }
  return (folder / written).lexically_normal();
}

void spell_out_project(DocumentNode& project, const fs::path& folder) {
  for (DocumentNode& service : children_of(project, "services")) {
    spell_out_service(service, folder);
  }
  for (const char* key : {"configs", "secrets"}) {
    for (DocumentNode& definition : children_of(project, key)) {
      rebase(definition.find("file"), folder);
    }
  }
}

}  // namespace simclock::scenario::compose
