#include "report/page_file.h"

#include <boost/algorithm/string/replace.hpp>

#include "base/file_descriptor.h"

namespace simclock::report {

std::filesystem::path write_page(std::string page, const std::filesystem::path& folder, const nlohmann::json& data,
                                 unsigned mode) {
  constexpr std::string_view kDataMark = "\"THE DATA\"";
  // With no `<` in it, nothing that a guest printed can end the script element.
  const std::string text =
      boost::replace_all_copy(data.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace), "<", "\\u003c");
  page.replace(page.find(kDataMark), kDataMark.size(), text);
  auto path = folder / "report.html";
  write_file_durably_with_mode(path, as_view(page), mode);
  return path;
}

}  // namespace simclock::report
