#include "cli/act/reporter.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/operate/node_target.h"
#include "core/base/short_text.h"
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

// The positions are in the order of their topics' names.
std::string state_query(const TopicState& state, std::span<const OtherTopic> others) {
    std::map<std::string, std::string> positions{{state.topic.name, state.position}};
    for (const OtherTopic& other : others) {
        if (!other.state.topic.once) {
            const bool is_known =
                other.is_saved && other.state.boot == state.boot && other.state.unit == state.unit;
            positions.emplace(other.state.topic.name, is_known ? other.state.position : unknown_position);
        }
    }
    std::string named;
    for (const auto& [topic, where] : positions) {
        named += fmt::format("{}{} {}", named.empty() ? "" : ", ", topic, where);
    }
    if (short_text_fault(named)) {
        named = unknown_position;
    }
    return "state=" + url_encoded(positions.size() == 1 ? state.position : named);
}

std::string target_of(const Report& report, const TopicState& state, std::span<const OtherTopic> others) {
    std::vector<std::string> query;
    if (!report.reason.empty()) {
        query.push_back("reason=" + url_encoded(report.reason));
    }
    if (!state.topic.once) {
        query.push_back(state_query(state, others));
    }
    return fmt::format("/v1/log/{}/{}?{}", url_encoded(report.cursor), report.is_done ? "done" : "failed",
                       fmt::join(query, "&"));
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

void Reporter::tell_position(const TopicState& state, std::span<const OtherTopic> others) const {
    if (state.topic.once) {
        return;
    }
    if (const ApiReply reply = node_("POST", "/v1/state?" + state_query(state, others)); !reply.ok()) {
        fail_with(reply);
    }
}

std::optional<Report> Reporter::joined(Report report, std::span<const OtherTopic> others,
                                       int slowdown) const {
    bool is_ready = true;
    for (const OtherTopic& other : others) {
        const std::string& name = other.state.topic.name;
        if (!report.is_done || std::ranges::count(report.partners, name) == 0) {
            continue;
        }
        const auto fail = [&](std::string_view how) {
            const std::string named = fmt::format("{} {}", name, how);
            return Report{report.cursor, false,
                          short_text_fault(named) ? fmt::format("a topic {}", how) : named};
        };
        const std::optional<bool> was_done = other.state.was_done(report.cursor);
        if (was_done == false) {
            return fail("failed");
        }
        if (const auto silent = silent_since_s_.find(name);
            !was_done && silent != silent_since_s_.end() &&
            now_s_() - silent->second >= patience_s * slowdown) {
            return fail(other.is_running ? "cannot save" : "is not running");
        }
        is_ready = is_ready && was_done.has_value();
    }
    return is_ready ? std::optional{std::move(report)} : std::nullopt;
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
void Reporter::pay(TopicState& state, std::span<const OtherTopic> others, double allowed_s, int slowdown) {
    for (const OtherTopic& other : others) {
        if (other.is_running && other.is_saved) {
            silent_since_s_.erase(other.state.topic.name);
        } else {
            silent_since_s_.emplace(other.state.topic.name, now_s_());
        }
    }
    tell_position(state, others);  // each time, since a node forgets it. Only a change goes on the air
    const double began_s = now_s_();
    for (auto owed = state.owed.end(); owed != state.owed.begin() && now_s_() - began_s < allowed_s;) {
        const std::optional<Report> report = joined(*--owed, others, slowdown);
        if (!report || !has_room_for(*report, slowdown)) {
            continue;
        }
        if (!is_final(node_("POST", target_of(*report, state, others)))) {
            break;
        }
        owed = state.owed.erase(owed);
    }
}

}  // namespace emberline::act
