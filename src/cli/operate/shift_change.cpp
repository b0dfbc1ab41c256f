#include "cli/operate/shift_change.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/service/console/tagging.h"
#include "daemon/api/documents.h"

namespace emberline {

using Seconds = std::chrono::duration<double>;

namespace {

// Its console will not send it, so the leaver still may.
bool has_failed(const nlohmann::json& command) {
    const auto* const state = std::ranges::find(command_state_names, command.at("state").get<std::string>());
    return static_cast<CommandState>(state - command_state_names.begin()) > CommandState::accepted;
}

}  // namespace

ShiftChange::ShiftChange(const NodeTarget& leaver, const NodeTarget* heir) : leaver_(leaver), heir_(heir) {
    if (heir == nullptr) {
        return;
    }
    const nlohmann::json own = leaver.ask("GET", "/v1/status");
    const nlohmann::json other = heir->ask("GET", "/v1/status");
    leaver_id_ = own.at("node");
    if (other.at("role") != "console" || other.at("mesh") != own.at("mesh") ||
        other.at("node") == own.at("node")) {
        throw InputError("--pass-to must name another console of this mesh");
    }
    if (other.at("signing_off") == true || other.at("read_only") == true) {
        throw InputError("the console after --pass-to has signed off, or its token can only read");
    }
}

// The leaver counted its waits at some time within `listing`. False if no further command may go.
bool ShiftChange::offer(const nlohmann::json& passage, const Given& listing) {
    const Bytes payload = from_base64(passage.at("payload_base64"));
    const auto wait = [&](const char* name) {
        return std::chrono::round<WallDuration>(Seconds{passage.at(name).get<double>()});
    };
    const ApiReply reply = submit_to_node(
        heir_->address(),
        {.method = "POST",
         .target = fmt::format("/v1/commands?{}&wait=queued&timeout_s={}",
                               passage.at("query").get<std::string>(), answer_patience.count()),
         .body = {payload.begin(), payload.end()},
         .patience = 2 * answer_patience},
        {listing.start.value() - wait("waited_max_s"), listing.end - wait("waited_min_s")});
    const Ticket ticket = passage.at("ticket");
    const auto answer = nlohmann::json::parse(reply.body, nullptr, false);
    if (!answer.contains("ticket")) {
        remarks_[ticket] = "the other console did not take it: " + reply.problem();
        return false;
    }
    under_way_[ticket] = answer.at("ticket");
    if (has_failed(answer)) {
        has_offered_all_ = false;
        return answer.at("urgent") == false;  // an older command must not go without the one that undoes it
    }
    offered_.insert(ticket);
    return true;
}

void ShiftChange::look_for(const nlohmann::json& command) {
    const std::string key = command.at("retry_key");
    if (heir_ == nullptr || !is_uuid(key)) {
        return;
    }
    const auto content = [](const nlohmann::json& one) {
        nlohmann::json parts{one.at("payload_base64"), one.at("zone"), one.at("subject"), one.at("urgent"),
                             one.at("if_quiet_since")};
        for (const nlohmann::json& receipt : one.at("receipts")) {
            parts.push_back(receipt.at("target"));
        }
        return parts;
    };
    for (const nlohmann::json& other : heir_->ask_lines("/v1/commands?retry_key=" + key)) {
        if (content(other) == content(command)) {
            under_way_[command.at("ticket")] = other.at("ticket");
        }
    }
    ask_heir();
}

void ShiftChange::ask_heir() {
    std::erase_if(under_way_, [&](const auto& tickets) {
        const nlohmann::json command = heir_->ask("GET", fmt::format("/v1/commands/{}", tickets.second));
        remarks_[tickets.first] = fmt::format("at console {} it is {}", command.at("console").dump(),
                                              command.at("summary").get<std::string>());
        const std::string state = command.at("state");
        if (state == "accepted" && command.at("index").is_null()) {
            return false;  // its verdict is not known yet
        }
        if (state == "accepted" && command.at("verdict") != "overridden") {
            passed_.insert(tickets.first);
        } else if (has_failed(command) && offered_.erase(tickets.first) > 0) {
            has_offered_all_ = false;
        }
        return state != "saving" && state != "queued" && state != "pending";
    });
}

void ShiftChange::pass_commands() {
    if (heir_ == nullptr) {
        return;
    }
    const nlohmann::json status = heir_->ask("GET", "/v1/status");
    is_dropped_ = status.at("source") == true &&
                  status.at("view") >= leaver_.ask("GET", "/v1/status").at("view") &&
                  !status.at("sources").get<std::set<NodeId>>().contains(leaver_id_);
    ask_heir();
    const WallTime asked = WallClock::now();
    const std::vector<nlohmann::json> passages =
        leaver_.lines_of({.method = "POST", .target = "/v1/held/commands", .patience = answer_patience});
    const Given listing{asked, WallClock::now()};
    has_offered_all_ = true;
    for (const nlohmann::json& passage : passages) {
        const Ticket ticket = passage.at("ticket");
        if (offered_.contains(ticket)) {
            continue;
        }
        if (const nlohmann::json& reason = passage.at("stays_because"); reason.is_string()) {
            remarks_[ticket] = "it is not passed on, since " + reason.get<std::string>();
            has_offered_all_ = false;
        } else if (!offer(passage, listing)) {
            has_offered_all_ = false;
            break;
        }
    }
    ask_heir();
}

std::string ShiftChange::remark_on(Ticket ticket) const {
    const auto remark = remarks_.find(ticket);
    return remark == remarks_.end() ? "" : remark->second;
}

}  // namespace emberline
