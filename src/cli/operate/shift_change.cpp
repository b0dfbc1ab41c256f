#include "cli/operate/shift_change.h"

#include <nlohmann/json.hpp>

#include "core/service/console/tagging.h"
#include "daemon/api/command_goal.h"
#include "daemon/api/documents.h"
#include "daemon/http/url.h"

namespace emberline {

using Seconds = std::chrono::duration<double>;

namespace {

// Its console will not send it, so the leaver still may.
bool has_failed(const nlohmann::json& command) {
    const auto* const state = std::ranges::find(command_state_names, command.at("state").get<std::string>());
    return static_cast<CommandState>(state - command_state_names.begin()) > CommandState::accepted;
}

}  // namespace

ShiftChange::ShiftChange(const NodeTarget& leaver, const NodeTarget* heir, Seconds timeout)
    : leaver_(leaver),
      heir_(heir),
      wait_(std::chrono::ceil<std::chrono::seconds>(std::clamp<Seconds>(timeout, {}, patience_max))) {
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

ApiReply ShiftChange::send_hand_off(const NodeTarget& console, const std::string& verb,
                                    const std::string& subject, const std::string& cursor) const {
    return call_node(
        console.address(),
        {.method = "POST",
         .target = fmt::format("/v1/commands?subject={}&if_quiet_since={}&wait=delivered&timeout_s={}",
                               url_encoded(subject), url_encoded(cursor), wait_.count()),
         .body = verb,
         .patience = wait_ + answer_patience});
}

void ShiftChange::hand_over(const nlohmann::json& held) const {
    const std::string subject = held.at("subject");
    const auto require_success = [&](const ApiReply& reply, std::string_view standing) {
        if (!reply.ok()) {
            const bool is_open = reply.is_refusal("timed_out") || !reply.failure.empty();
            throw HandOverFailure(
                is_open ? ExitCode::undecided : ExitCode::negative,
                fmt::format("Not signed off: {} {}: {}", in_quotes(subject), standing, reply.problem()));
        }
    };
    const ApiReply release = send_hand_off(leaver_, "release", subject, held.at("cursor"));
    require_success(
        release,
        "is not known to be released; it may yet become free, and the other console must then take it");
    if (heir_ != nullptr) {
        require_success(
            send_hand_off(*heir_, "take", subject, nlohmann::json::parse(release.body).at("cursor")),
            "is released, but the other console is not known to hold it; take it there");
    }
}

// A wait that is counted too long only makes the try expire sooner than the command itself.
bool ShiftChange::offer(const nlohmann::json& passage, Clock::time_point asked) {
    const Bytes payload = from_base64(passage.at("payload_base64"));
    const auto waited = [&] {
        return fmt::format("&waited_s={:f}",
                           passage.at("waited_s").get<double>() + Seconds{Clock::now() - asked}.count());
    };
    const ApiReply reply =
        call_node(heir_->address(),
                  {.method = "POST",
                   .target = fmt::format("/v1/commands?{}&wait=queued&timeout_s={}",
                                         passage.at("query").get<std::string>(), answer_patience.count()),
                   .body = {payload.begin(), payload.end()},
                   .patience = 2 * answer_patience,
                   .dated_query = waited});
    const Ticket ticket = passage.at("ticket");
    const auto answer = nlohmann::json::parse(reply.body, nullptr, false);
    if (!answer.contains("ticket")) {
        remarks_[ticket] = "the other console did not take it: " + reply.problem();
        return false;
    }
    under_way_[ticket] = answer.at("ticket");
    if (has_failed(answer)) {
        return false;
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
    const Clock::time_point asked = Clock::now();
    has_offered_all_ = true;
    for (const nlohmann::json& passage : leaver_.lines_of({.method = "POST",
                                         .target = fmt::format("/v1/held/commands?dropped={}", is_dropped_),
                                         .patience = answer_patience})) {
        const Ticket ticket = passage.at("ticket");
        if (offered_.contains(ticket)) {
            continue;
        }
        if (const nlohmann::json& reason = passage.at("stays_because"); reason.is_string()) {
            remarks_[ticket] = "it is not passed on, since " + reason.get<std::string>();
            has_offered_all_ = false;
        } else if (!offer(passage, asked)) {
            has_offered_all_ = false;
            break;  // no later one may pass it
        }
    }
    ask_heir();
}

std::string ShiftChange::remark_on(Ticket ticket) const {
    const auto remark = remarks_.find(ticket);
    return remark == remarks_.end() ? "" : remark->second;
}

}  // namespace emberline
