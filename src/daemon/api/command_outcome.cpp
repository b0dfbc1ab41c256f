#include "daemon/api/command_outcome.h"

#include <nlohmann/json.hpp>
#include <set>

namespace emberline {

std::string_view outcome_of(const nlohmann::ordered_json& command) {
    if (const std::string state = command.at("state"); state != "accepted") {
        const bool is_under_way = state == "saving" || state == "queued" || state == "pending";
        const char* const if_ended = state == "in_doubt" ? "unknown" : "not sent";
        return is_under_way ? "sending" : if_ended;
    }
    std::set<std::string> states;
    for (const nlohmann::ordered_json& receipt : command.at("receipts")) {
        if (!receipt.value("stands_by", false)) {
            states.insert(receipt.at("state").get<std::string>());
        }
    }
    const nlohmann::ordered_json& verdict = command.at("verdict");
    if (verdict == "overridden" || verdict == "forged" || states.contains("failed")) {
        return "failed";
    }
    if (states.contains("cancelled")) {
        return "overtaken";
    }
    if (states.size() == 1 && states.contains("done")) {
        return "done";
    }
    return states.contains("disputed") || verdict == "unknown" ? "unknown" : "sent";
}

}  // namespace emberline
