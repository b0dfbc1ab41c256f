#include "cli/act/inbox_reading.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "cli/operate/node_target.h"
#include "core/base/names.h"
#include "daemon/api/documents.h"
#include "daemon/http/url.h"

namespace emberline::act {
namespace {

using Json = nlohmann::json;

template <typename T>
std::optional<T> field_of(const Json& document, const char* key) {
    return document.at(key).is_null() ? std::nullopt : std::optional<T>{document.at(key).get<T>()};
}

std::vector<Json> lines_of(const ApiReply& reply) {
    if (!reply.ok()) {
        fail_with(reply);
    }
    std::vector<Json> lines;
    std::istringstream body{reply.body};
    for (std::string line; std::getline(body, line);) {
        lines.push_back(Json::parse(line));
    }
    return lines;
}

// A node that has caught up has all that it ever gave, so it is never just behind a cursor.
bool is_given_up(const ApiReply& reply) {
    constexpr std::array refusals{"other_history", "other_mesh", "behind_cursor", "before_first_index",
                                  "invalid"};
    return !reply.ok() &&
           std::ranges::any_of(refusals, [&](const char* refusal) { return reply.is_refusal(refusal); });
}

std::optional<double> wait_of(const Json& entry) {
    return field_of<double>(entry, entry.at("waited_s") == waited_unknown ? "long_wait_s" : "waited_s");
}

// A zone's command may be for its other members.
std::optional<Request> request_in(const std::string& payload, bool is_to_zone, const NodeView& view,
                                  const Topic& topic, std::span<const Topic> others) {
    Request request = read_request(payload, topic, view.names);
    if (request.claim == Request::Claim::own) {
        return request;
    }
    const auto claims_it = [&](const Topic& other) {
        return read_request(payload, other, view.names).claim == Request::Claim::own;
    };
    if (request.claim == Request::Claim::other || is_to_zone || std::ranges::any_of(others, claims_it)) {
        return std::nullopt;
    }
    return Request{.fault = std::string{not_understood}};
}

std::optional<Pending> pending_of(const Json& entry, const NodeView& view, const Topic& topic,
                                  std::span<const Topic> others) {
    const Json& verdict = entry.at("verdict");
    const Bytes bytes = from_base64(entry.at("payload_base64"));
    const std::string payload{bytes.begin(), bytes.end()};
    const auto request = request_in(payload, !entry.at("zone").is_null(), view, topic, others);
    // The sender of any other is told by its console, if it has a sender.
    if (!request || (verdict != "applies" && verdict != "unknown" && verdict != "unproven")) {
        return std::nullopt;
    }
    const Stamp stamp = entry.at("stamp");
    Pending pending{
        .index = entry.at("index"),
        .cursor = entry.at("cursor"),
        .payload = payload,
        .request = *request,
        .is_safe = !topic.safe.empty() && request->action == topic.safe,
        .is_proven = entry.at("authenticated"),
        .applies = verdict == "applies" && entry.at("authenticated") == true,
        .expiry =
            from_name<Expiry>(entry.at("expiry").get<std::string>(), expiry_names).value_or(Expiry::unknown),
        .has_expiry = !entry.at("expires_after_s").is_null(),
        .age_min_s = entry.at("age_min_s"),
        .age_max_s = field_of<double>(entry, "age_max_s"),
        .waited_s = wait_of(entry),
        .stamped_s = static_cast<double>(stamp - field_of<Stamp>(entry, "lead").value_or(0)) * view.stamp_s,
        .before_installation = entry.at("before_installation")};
    if (const auto since_s = field_of<double>(entry, "since_stamp_s"); since_s && request->start_s) {
        pending.late_s = *since_s - *request->start_s;
    }
    return pending;
}

}  // namespace

NodeView view_node(const NodeCall& node) {
    const Json status = Json(lines_of(node("GET", "/v1/status"))).at(0);
    NodeView view{.id = status.at("node"),
                  .names = {status.at("node").dump(), field_of<std::string>(status, "name").value_or("")},
                  .slowdown = status.at("radio").at("slowdown"),
                  .is_caught_up = status.at("caught_up"),
                  .delivered = status.at("delivered"),
                  .newest = status.at("newest_index"),
                  .is_refilling = status.at("entries_missing") > 0,
                  .stamp_s = status.at("stamp_s"),
                  .evidence_age_s = field_of<double>(status, "evidence_age_s")};
    view.is_in_touch =
        status.at("pause").is_null() && status.at("cut_off") == false &&
        (status.at("radio").at("neighbours") > 0 || status.at("voters") == Json::array({view.id}));
    view.lacks_nothing =
        view.is_in_touch && !view.is_refilling && view.newest <= view.delivered && status.at("backlog") == 0;
    return view;
}

bool is_surely_unexpired(const NodeCall& node, const std::string& cursor) {
    const ApiReply reply = node("GET", "/v1/log?limit=1&from=" + url_encoded(cursor));
    return !is_given_up(reply) && Json(lines_of(reply)).at(0).at("expiry") == "live";
}

std::optional<InboxReading> read_inbox(const NodeCall& node, const NodeView& view, const std::string& after,
                                       const Topic& topic, std::span<const Topic> others) {
    const std::string start = after.empty() ? "" : "&after=" + url_encoded(after);
    const ApiReply reply = node("GET", "/v1/inbox?follow=false" + start);
    if (!after.empty() && is_given_up(reply)) {
        return std::nullopt;
    }
    std::vector<Json> entries = lines_of(reply);
    if (entries.empty() || !entries.back().contains("end")) {
        throw CommandFailure(ExitCode::undecided, "the node's answer ended too soon");
    }
    const Json end = std::move(entries.back());
    entries.pop_back();
    InboxReading reading{.end = end.at("cursor"),
                         .live = field_of<LogIndex>(end, "newest_live").value_or(0),
                         .off_roster = field_of<LogIndex>(end, "newest_off_roster").value_or(0)};
    if (!end.at("newest_unjudged")
             .is_null()) {  // nobody may obey those, but they bar an unsafe action, and their senders wait
        entries = lines_of(node("GET", fmt::format("/v1/log?target={}{}", fmt::underlying(view.id), start)));
        if (entries.empty() || entries.back().at("index") < end.at("newest_unjudged")) {
            throw CommandFailure(ExitCode::undecided, "the node's answer ended too soon");
        }
        reading.end = entries.back().at("cursor");
    }
    for (const Json& entry : entries) {
        if (std::optional<Pending> pending = pending_of(entry, view, topic, others)) {
            pending->precedes_absence = pending->index <= reading.off_roster;
            reading.commands.push_back(std::move(*pending));
        }
    }
    return reading;
}

}  // namespace emberline::act
