#include "cli/act/inbox_reading.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "cli/operate/node_target.h"
#include "core/base/names.h"
#include "core/service/receipt/former_failures.h"
#include "daemon/api/log_line.h"
#include "daemon/http/url.h"

namespace emberline::act {
namespace {

using Json = nlohmann::json;

template <typename T>
std::optional<T> field_of(const Json& document, const char* key) {
    return document.at(key).is_null() ? std::nullopt : std::optional<T>{document.at(key).get<T>()};
}

Json answer_in(const ApiReply& reply) {
    if (!reply.ok()) {
        fail_with(reply);
    }
    return Json::parse(reply.body);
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

Sighting sighting_of(const Json& entry, const Entry& read, const NodeView& view) {
    const Stamp stamp = entry.at("stamp");
    // One that only waited at its console meanwhile has reached no earlier unit.
    const bool is_later =
        view.installed && stamp > *view.installed && !entry.value("before_enrolment", false);
    const bool is_superseded = entry.contains("counts_if_safe");
    Sighting seen{
        .given = giving_of(read),
        .is_superseded = is_superseded,
        .may_count = entry.value("counts_if_safe", true),
        .is_proven = entry.at("authenticated"),
        .awaits_proof = entry.value("awaits_proof", false),
        .applies = (entry.at("verdict") == "applies" || entry.at("verdict") == "superseded") &&
                   entry.at("authenticated") == true,
        .awaits_repair = entry.at("verdict") == "unknown" && entry.value("may_be_superseded", false) &&
                         view.first_index == 1 && entry.at("if_quiet_since").is_null(),
        .expiry =
            from_name<Expiry>(entry.at("expiry").get<std::string>(), expiry_names).value_or(Expiry::unknown),
        .age_min_s = entry.at("age_min_s"),
        .age_max_s = field_of<double>(entry, "age_max_s"),
        .waited_s = wait_of(entry),
        .stamped_s = static_cast<double>(stamp) * view.stamp_s,
        .since_stamp_s = field_of<double>(entry, "since_stamp_s"),
        .since_stamp_min_s = since_stamp_min_of(entry),
        .expires_after_s = field_of<double>(entry, "expires_after_s"),
        .has_span = !entry.at("span").is_null(),
        .came_in_time = entry.value("came_in_time", Json(false)) != false,  // or it has forgotten
        .before_installation = !is_later && entry.at("before_installation") == true,
        .is_disowned = entry.value("revoked_since", false)};
    if (entry.contains("reported")) {
        seen.reported = entry.at("reported") == "done" ? Outcome::done : Outcome::failed;
    }
    return seen;
}

std::optional<Pending> pending_of(const Json& entry, const Inbox& inbox) {
    // The sender of any other is told by its console, if it has a sender.
    const bool may_be_safe = entry.contains("counts_if_safe");
    if (const Json& verdict = entry.at("verdict");
        !may_be_safe && verdict != "applies" && verdict != "unknown" && verdict != "unproven") {
        return std::nullopt;
    }
    const Entry read = parse_log_line(entry.dump()).entry;
    const NodeView& view = inbox.view;
    const std::string name =
        entry.contains("own_name") ? field_of<std::string>(entry, "own_name").value_or("") : view.name;
    std::optional<Request> request = request_of(read, inbox.topic, view.id, name);
    if (!request || read.index <= view.incident || (is_superseded_at(read, view.id) && !may_be_safe)) {
        return std::nullopt;
    }
    const bool is_call_off = request->action == call_off_action;
    if (is_call_off) {
        request = Request{.action = request->action};  // it has no start
    }
    return Pending{.index = read.index,
                   .cursor = entry.at("cursor"),
                   .payload = {read.payload.begin(), read.payload.end()},
                   .request = std::move(*request),
                   .is_call_off = is_call_off,
                   .seen = sighting_of(entry, read, view)};
}

// Nobody is told what became of a command with so many after it. It can still bear on the unit's position,
// but no more than the next of its sort does.
void thin_out(std::vector<Pending>& commands, const Topic& topic) {
    std::set<std::string> called_off;
    for (const Pending& one : commands) {
        if (one.is_call_off) {
            called_off.insert(remark_in(one.payload));
        }
    }
    const auto sort_of = [&](const Pending& one) {
        const Sighting& seen = one.seen;
        const std::string remark = remark_in(one.payload);
        return std::tuple{one.request.action == topic.safe,
                          one.is_call_off ? std::optional{remark} : std::nullopt,
                          called_off.contains(remark),
                          seen.is_superseded,
                          one.request.fault.empty(),
                          one.request.has_topic,
                          one.request.start_s.has_value(),
                          seen.is_proven,
                          seen.applies,
                          seen.expiry,
                          seen.came_in_time,
                          seen.before_installation,
                          seen.reported};
    };
    std::map<decltype(sort_of({})), LogIndex> last;
    for (const Pending& one : commands) {
        if (one.until_start_s() <= 0) {
            last[sort_of(one)] = one.index;
        }
    }
    const LogIndex recent = commands.end()[-std::ptrdiff_t{FormerFailures::kept_max}].index;
    std::erase_if(commands, [&](const Pending& one) {
        return one.index < recent && one.until_start_s() <= 0 && one.index < last.at(sort_of(one));
    });
}

// Takes the commands of an answer into `reading` as they come, and keeps its last line.
ApiReply read_lines(const Inbox& inbox, const std::string& target, InboxReading& reading, Json& last) {
    constexpr std::size_t thinning_step = 512;
    reading.commands.clear();
    std::size_t count = 0;
    const auto take = [&](std::string_view line) {
        last = Json::parse(line);
        reading.newest = last.value("index", reading.newest);
        if (auto pending = last.contains("end") ? std::nullopt : pending_of(last, inbox)) {
            reading.commands.push_back(std::move(*pending));
            if (++count % thinning_step == 0 && reading.commands.size() > FormerFailures::kept_max) {
                thin_out(reading.commands, inbox.topic);
            }
        }
        return true;
    };
    const ApiReply reply = inbox.node("GET", target, take);
    std::istringstream body{reply.ok() ? reply.body : ""};
    for (std::string line; std::getline(body, line);) {
        take(line);
    }
    return reply;
}

}  // namespace

NodeView view_node(const NodeCall& node) {
    const Json status = answer_in(node("GET", "/v1/status", {}));
    NodeView view{.id = status.at("node"),
                  .generation = status.value("generation", UnitGeneration{}),
                  .name = field_of<std::string>(status, "name").value_or(""),
                  .slowdown = status.at("radio").at("slowdown"),
                  .is_caught_up = status.at("caught_up"),
                  .first_index = status.at("first_index"),
                  .incident = status.at("incident_began_at"),
                  .installed = field_of<Stamp>(status, "installed"),
                  .delivered = status.at("delivered"),
                  .newest = status.at("newest_index"),
                  .is_refilling = status.at("entries_missing") > 0,
                  .is_retired = status.value("orders", Json::object()).value("standing", "") == "retired",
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

std::optional<Pending> Inbox::read_again(Pending command, bool is_followed) const {
    const ApiReply reply = node("GET", "/v1/log?stale=true&limit=1&from=" + url_encoded(command.cursor), {});
    if (is_followed && reply.is_refusal("refilling")) {
        Sighting& seen = command.seen;
        seen.since_stamp_s = seen.age_max_s = std::nullopt;
        seen.expiry = seen.expiry == Expiry::expired ? Expiry::expired : Expiry::unknown;
        return command;
    }
    return is_given_up(reply) ? std::nullopt : pending_of(answer_in(reply), *this);
}

std::optional<InboxReading> Inbox::read_after(const std::string& cursor) const {
    const std::string start = cursor.empty() ? "" : "&after=" + url_encoded(cursor);
    InboxReading reading;
    Json end = Json::object();
    const auto require_whole = [](const ApiReply& reply, bool is_whole) {
        if (!reply.ok()) {
            fail_with(reply);
        }
        if (!is_whole) {
            throw CommandFailure(ExitCode::undecided, "the node's answer ended too soon");
        }
    };
    const ApiReply reply =
        read_lines(*this,
                   fmt::format("/v1/inbox?follow=false&superseded=true&serves={}{}{}",
                               url_encoded(topic.word()), view.is_caught_up ? "" : "&stale=true", start),
                   reading, end);
    if (!cursor.empty() && is_given_up(reply)) {
        return std::nullopt;
    }
    require_whole(reply, end.contains("end"));
    reading.end = end.at("cursor");
    reading.run = end.at("run");
    reading.clock_s = end.value("clock_s", 0.0);
    reading.live = field_of<LogIndex>(end, "newest_live").value_or(0);
    reading.off_roster = field_of<LogIndex>(end, "newest_off_roster").value_or(0);
    reading.skipped = field_of<LogIndex>(end, "newest_skipped").value_or(0);
    // Nobody may obey those, but they bar an unsafe action, and their senders wait.
    if (const std::optional<LogIndex> unjudged = field_of<LogIndex>(end, "newest_unjudged")) {
        const ApiReply again =
            read_lines(*this, fmt::format("/v1/log?target={}&stale=true{}", fmt::underlying(view.id), start),
                       reading, end);
        require_whole(again, end.value("index", LogIndex{}) >= unjudged);
        reading.end = end.at("cursor");
    }
    return reading;
}

}  // namespace emberline::act
