#include "cli/act/inbox_reading.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "cli/operate/node_target.h"
#include "core/base/names.h"
#include "daemon/api/log_line.h"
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

// An age counts the wait at the console, less its rounding.
double since_stamp_min_of(const Json& entry) {
    const double waited_s = entry.at("waited_s") == waited_unknown ? 0 : entry.at("waited_s").get<double>();
    return std::max(entry.at("age_min_s").get<double>() - waited_s, 0.0);
}

Sighting sighting_of(const Json& entry, const NodeView& view) {
    const Stamp stamp = entry.at("stamp");
    const bool is_inherited = entry.at("index") <= view.inherited;
    // One that only waited at its console meanwhile has reached no earlier unit.
    const bool is_later = view.installed && stamp > *view.installed && !is_inherited;
    Sighting seen{
        .is_proven = entry.at("authenticated"),
        .awaits_proof = entry.value("awaits_proof", false),
        .is_inherited = is_inherited,
        .was_signed = is_inherited && entry.at("verdict") == "unproven" &&
                      (entry.at("proof") == "signature" || entry.at("proof") == "in_pack"),
        .applies = entry.at("verdict") == "applies" && entry.at("authenticated") == true,
        .expiry =
            from_name<Expiry>(entry.at("expiry").get<std::string>(), expiry_names).value_or(Expiry::unknown),
        .age_min_s = entry.at("age_min_s"),
        .age_max_s = field_of<double>(entry, "age_max_s"),
        .waited_s = wait_of(entry),
        .stamped_s = static_cast<double>(stamp) * view.stamp_s,
        .since_stamp_s = field_of<double>(entry, "since_stamp_s"),
        .since_stamp_min_s = since_stamp_min_of(entry),
        .expires_after_s = field_of<double>(entry, "expires_after_s"),
        .came_in_time = entry.value("came_in_time", false),
        .before_installation = !is_later && entry.at("before_installation") == true,
        .is_surely_before_installation = !is_later && entry.at("vs_installation") == "before",
        .failed_before = !is_later && entry.value("failed_before", false)};
    if (entry.contains("reported")) {
        seen.reported = entry.at("reported") == "done" ? Outcome::done : Outcome::failed;
    }
    return seen;
}

std::optional<Pending> pending_of(const Json& entry, const Inbox& inbox) {
    // The sender of any other is told by its console, if it has a sender.
    if (const Json& verdict = entry.at("verdict");
        verdict != "applies" && verdict != "unknown" && verdict != "unproven") {
        return std::nullopt;
    }
    const Bytes bytes = from_base64(entry.at("payload_base64"));
    Pending command{.index = entry.at("index"),
                    .cursor = entry.at("cursor"),
                    .payload = {bytes.begin(), bytes.end()},
                    .seen = sighting_of(entry, inbox.view)};
    const std::vector<std::string> names{
        std::to_string(fmt::underlying(inbox.view.id)),
        entry.contains("own_name") ? field_of<std::string>(entry, "own_name").value_or("") : inbox.view.name};
    command.partners = inbox.claimants(command.payload);
    command.seen.has_partner_failed = std::ranges::any_of(
        inbox.others, [&](const TopicState& other) { return other.was_done(command.cursor) == false; });
    command.request = read_request(command.payload, inbox.topic, names);
    if (command.request.claim != Request::Claim::own) {
        // A zone's command may be for its other members.
        if (!command.partners.empty() ||
            is_reached_by_zone(parse_log_line(entry.dump()).entry, inbox.view.id)) {
            return std::nullopt;
        }
        command.request = {.fault = std::string{not_understood}};
    }
    return command;
}

}  // namespace

NodeView view_node(const NodeCall& node) {
    const Json status = Json(lines_of(node("GET", "/v1/status"))).at(0);
    NodeView view{.id = status.at("node"),
                  .name = field_of<std::string>(status, "name").value_or(""),
                  .slowdown = status.at("radio").at("slowdown"),
                  .is_caught_up = status.at("caught_up"),
                  .first_index = status.at("first_index"),
                  .inherited = status.value("inherited", LogIndex{}),
                  .installed = field_of<Stamp>(status, "installed"),
                  .delivered = status.at("delivered"),
                  .newest = status.at("newest_index"),
                  .is_refilling = status.at("entries_missing") > 0,
                  .stamp_s = status.at("stamp_s"),
                  .evidence_age_s = field_of<double>(status, "evidence_age_s")};
    const bool is_linked =
        std::ranges::any_of(status.at("links"), [](const Json& link) { return !link.at("peer").is_null(); });
    view.is_in_touch = status.at("pause").is_null() && status.at("cut_off") == false &&
                       (status.at("radio").at("neighbours") > 0 || is_linked ||
                        status.at("voters") == Json::array({view.id}));
    view.lacks_nothing =
        view.is_in_touch && !view.is_refilling && view.newest <= view.delivered && status.at("backlog") == 0;
    return view;
}

std::vector<std::string> Inbox::claimants(std::string_view payload) const {
    std::vector<std::string> names;
    for (const TopicState& other : others) {
        if (read_request(payload, other.topic, {}).claim == Request::Claim::own) {
            names.push_back(other.topic.name);
        }
    }
    return names;
}

std::optional<Pending> Inbox::read_again(Pending command, bool is_followed) const {
    const ApiReply reply = node("GET", "/v1/log?stale=true&limit=1&from=" + url_encoded(command.cursor));
    if (is_followed && reply.is_refusal("refilling")) {
        Sighting& seen = command.seen;
        seen.since_stamp_s = seen.age_max_s = std::nullopt;
        seen.expiry = seen.expiry == Expiry::expired ? Expiry::expired : Expiry::unknown;
        return command;
    }
    return is_given_up(reply) ? std::nullopt : pending_of(Json(lines_of(reply)).at(0), *this);
}

std::optional<InboxReading> Inbox::read_after(const std::string& cursor) const {
    const std::string start = cursor.empty() ? "" : "&after=" + url_encoded(cursor);
    const ApiReply reply =
        node("GET", fmt::format("/v1/inbox?follow=false{}{}", view.is_caught_up ? "" : "&stale=true", start));
    // A node of 3.0.0, which may run until its upgrade is complete, finds `stale` invalid.
    if (!cursor.empty() && is_given_up(reply) && (view.is_caught_up || !reply.is_refusal("invalid"))) {
        return std::nullopt;
    }
    std::vector<Json> entries = lines_of(reply);
    if (entries.empty() || !entries.back().contains("end")) {
        throw CommandFailure(ExitCode::undecided, "the node's answer ended too soon");
    }
    const Json end = std::move(entries.back());
    entries.pop_back();
    InboxReading reading{.end = end.at("cursor"),
                         .run = end.value("run", ""),
                         .clock_s = end.value("clock_s", 0.0),
                         .live = field_of<LogIndex>(end, "newest_live").value_or(0),
                         .off_roster = field_of<LogIndex>(end, "newest_off_roster").value_or(0)};
    if (end.contains("newest_skipped")) {
        reading.skipped = field_of<LogIndex>(end, "newest_skipped").value_or(0);
    }
    if (!end.at("newest_unjudged")
             .is_null()) {  // nobody may obey those, but they bar an unsafe action, and their senders wait
        entries = lines_of(
            node("GET", fmt::format("/v1/log?target={}&stale=true{}", fmt::underlying(view.id), start)));
        if (entries.empty() || entries.back().at("index") < end.at("newest_unjudged")) {
            throw CommandFailure(ExitCode::undecided, "the node's answer ended too soon");
        }
        reading.end = entries.back().at("cursor");
    }
    for (const Json& entry : entries) {
        reading.newest = entry.at("index");
        if (std::optional<Pending> pending = pending_of(entry, *this)) {
            reading.commands.push_back(std::move(*pending));
        }
    }
    return reading;
}

}  // namespace emberline::act
