#include "cli/act/reporter.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/operate/node_target.h"
#include "core/service/receipt/former_failures.h"
#include "core/service/receipt/receipt_sheet.h"
#include "daemon/http/exchange.h"
#include "daemon/http/url.h"

namespace emberline::act {
namespace {

// A burst fits one flood, with the report on the move. More would hold that one up.
constexpr std::size_t reasons_max = sheet_reasons_max - 1;
constexpr std::size_t burst_max = sheet_outcomes_max - sheet_reasons_max;
constexpr double burst_s = 5;
constexpr std::size_t owed_max = FormerFailures::kept_max;

// An earlier report stands, or the node does not have that entry.
bool is_final(const ApiReply& reply) {
    const auto status = static_cast<HttpStatus>(reply.status);
    return reply.ok() || reply.is_refusal("behind_cursor") || reply.is_refusal("not_a_target") ||
           reply.is_refusal("invalid") ||
           (reply.failure.empty() && (status == HttpStatus::conflict || status == HttpStatus::gone));
}

std::string target_of(const Report& report) {
    return fmt::format("/v1/log/{}/{}{}", url_encoded(report.cursor), report.is_done ? "done" : "failed",
                       report.reason.empty() ? "" : "?reason=" + url_encoded(report.reason));
}

}  // namespace

void owe(TopicState& state, std::vector<Report> reports) {
    for (std::size_t left = reports.size(); Report & report : reports) {
        if (left-- > reasons_max) {
            report.reason.clear();
        }
        state.owed.push_back(std::move(report));
    }
    keep_last(state.owed, owed_max);
}

void Reporter::tell_position(TopicState& state) const {
    if (state.topic.once) {
        return;
    }
    const std::string kind = has_sensor_ ? "move=&state" : fmt::format("move={}&guess", state.moves);
    // A node that is emptied has lost the report, without which it would raise nothing if the gate were
    // pushed.
    const auto in_force = std::ranges::find_if(state.commands, [&](const Pending& one) {
        return one.moved_in && state.was_done(one.cursor) == true &&
               std::ranges::count(state.owed, one.cursor, &Report::cursor) == 0;
    });
    const std::string done = in_force == state.commands.end() ? "" : "&done=" + url_encoded(in_force->cursor);
    const ApiReply reply = node_("POST",
                                 fmt::format("/v1/state?topic={}{}&{}={}", url_encoded(state.topic.word()),
                                             done, kind, url_encoded(state.position)),
                                 {});
    if (!reply.ok()) {
        fail_with(reply);
    }
    if (const nlohmann::json known = nlohmann::json::parse(reply.body).at("state"); known.is_string()) {
        state.position = known;
    }
}

bool Reporter::has_room_for(const Report& report, int slowdown) {
    if (report.is_done || !report.reason.empty()) {
        return true;
    }
    if (now_s_() - burst_began_s_ >= burst_s * slowdown) {
        burst_began_s_ = now_s_();
        burst_ = 0;
    }
    return burst_++ < burst_max;
}

// The newest goes first. A node that refuses one must not hold up the next command.
void Reporter::pay(TopicState& state, double allowed_s, int slowdown) {
    tell_position(state);  // each time, since a node forgets it. Only a change goes on the air
    const double began_s = now_s_();
    for (auto owed = state.owed.end(); owed != state.owed.begin() && now_s_() - began_s < allowed_s;) {
        if (!has_room_for(*--owed, slowdown)) {
            continue;
        }
        if (!is_final(node_("POST", target_of(*owed), {}))) {
            break;
        }
        owed = state.owed.erase(owed);
    }
}

}  // namespace emberline::act
