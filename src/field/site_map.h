#pragma once

#include <string>

#include "field/survey.h"

namespace emberline {

// An SVG picture, north up: links, units by role, and what is cut off or a weak point.
[[nodiscard]] std::string draw_site_map(const Survey& survey);

}  // namespace emberline
