// A unit as a Cursor-on-Target event, of MITRE's base schema 2.0 with TAK's contact, remarks and status.
#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>
#include <string>

namespace emberline {

struct CotSpan {
    std::chrono::system_clock::time_point start;
    std::chrono::seconds length{};
};

// One line of XML, for a row of /v1/nodes that has a place.
[[nodiscard]] std::string cot_event(const std::string& mesh, const nlohmann::json& unit, CotSpan span);

}  // namespace emberline
